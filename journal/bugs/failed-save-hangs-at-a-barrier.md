# A save that failed before its barrier hung the job

**How it showed.** An independent test had one rank's advised save raise. The job stood still with its restarts unused.

**The cause.** The library caught the error, and waited for ranks that waited for it.

**The fix.** The rank that failed waits for three save limits, or three usual saves if that is longer, and then exits with 1, as the script's own save would have. One limit was tried first, and an independent test crashed a job whose other rank was only slow; one that is slower still looks the same. Training on is not possible: only the script knows which collective would release the others, and with what data. Queueing it again with no restart used was rejected. The error is the script's own and tends to recur, as on a full disk, so the job would repeat the same unsaved work for ever, and run more often than its user allowed.

**The test.** `tests/gate/test_stops.py`, `test_one_whose_peers_never_leave_a_save_that_it_failed_does_not_hang`.
