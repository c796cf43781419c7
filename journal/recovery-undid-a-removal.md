# A recovery undid a removal without saying so

- **Found by** an independent test on real processes. A box was removed while its site was cut off, the majority was destroyed, and after `recover --abandon-newer-history` it was a member again.
- **Cause.** A recovery continues the survivors' roster. Only the lost peers knew of the removal. The same holds for a replacement and for a certificate's revocation.
- **Change.** The preview and the report of a recovery that may abandon a change now say so, and ask to repeat those commands. The box is still readmitted.
- **Rejected.** Repeating the lockouts from the admin directory. The removed boxes may be the only survivors or hold the last copies, and a fleet that is restored from backups has only revoked certificates. That directory is also often a backup itself.
- **Test.** `test_new_peer_of_a_recovery_by_removed_peers_stops_the_fleet_until_one_more_command` checks the text.
