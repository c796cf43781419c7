# A directory that no change had enrolled ran as another member

- **Found by** an independent test of the roster commands. Two operators added different boxes, and both got one peer id. The pending directory of the command that timed out voted as the other box, acknowledged an update, and fenced that box.
- **Cause.** The roster accepted every key generation from its own on, which a renewal needs, and the loser had the later one. `members replace`, `recover --inventory` and a repeated command issue their directories through the same code.
- **Fix.** The certificate of an enrolment is marked as provisional, and is accepted only with exactly the roster's generation. A peer whose id is enrolled under another name also counts itself as removed. That covers unmarked certificates of earlier releases, and two commands in one millisecond.
- **Cost.** One attribute in the certificate. The roster, the store and the wire protocol are unchanged.
- **Limit.** An unmarked directory with the same name and a later generation looks like a renewed one, so it counts as a copy of that member's directory. No peer can tell them apart, and the directory's own store cannot either, since a re-imaged member has an unused store too. `test_uncommitted_directory_of_an_earlier_release_with_the_name_of_the_member_is_locked_out` is expected to fail.
- **Rejected.** Exact generations for all certificates would lock out a member between its renewal and the commit.
- **Test.** `tests/cluster/test_uncommitted_enrolment.py`.
