# SIGTERM did not end a peer whose disk hung

- **Found by** an independent test of disk faults, and reproduced with a FIFO in place of an archived record.
- **Cause.** The shutdown joined the disk threads without a timeout.
- **Fix.** The process logs the cause and exits with 1 if it has not stopped 20 s after the signal.
  An independent test of the fix showed that the start read its files on the event loop, which then handled no signal. It now reads them in the disk threads.
- **Rejected.** A timeout on the join would unlock the peer directory while a thread can still write.
- **Cost.** A disk that is only slow gets a crash in place of an orderly stop, which the store tolerates.
- **Test.** `test_sigterm_ends_a_peer_whose_disk_read_hangs` and `test_sigterm_ends_a_peer_whose_disk_hangs_during_its_start`.
