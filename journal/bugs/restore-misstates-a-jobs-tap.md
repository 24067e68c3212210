# A restore misstated a job's tap

**How it showed.** A job that was tapped came back as untapped, if the tap had been switched on since the backup. An independent test of timing found it.

**The cause.** An adopted attempt got the tap that a new one would get.

**The fix.** A gang's ticket has its tap, or says that it has none. Tickets of 0.5 say neither, and are treated as before.

**The test.** `tests/scheduler/core/test_taps_across_a_restore.py`.
