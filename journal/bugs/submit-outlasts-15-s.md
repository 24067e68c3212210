# A submission took up to 23 s, and not 15

**How it showed.** With two of three replicas paused, 7 of 8 runs of `hocket submit` took 19 to 23 s. An independent check of the
promises found it.

**The cause.** A submission is several calls: one for the key, which needs no quorum, one for the pools if it is a batch script, and
the submission itself. Each had its own 15 s.

**The fix.** Calls inside `one_deadline()` share the time of one. `Client.submit`, `hocket submit`, `hocket shell` and `sbatch` use it.
Only time in calls counts, so a script on a slow disk takes none of it.

**The cost.** A submission in an outage gives up a few seconds sooner.

**The test.** `tests/client/test_one_deadline.py`.
