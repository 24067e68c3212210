# A restart that only computed used up its restarts

**How it showed.** It was a known issue: under `--restart-if-hung`, ten minutes of computing before the first loop count as a hang.

**The cause.** A collective that spins looks the same.

**The fix.** Only a part. Such an end uses no restart while the time allowed still doubles, up to about ten hours, so the job gets through.
It still loses those attempts.

**What was tried or ruled out.** Never ending a restart that uses processor time would miss the usual true hang.

**The test.** `test_a_restart_that_may_only_compute_uses_none_while_its_time_doubles` in `tests/scheduler/core/test_hangs.py`.
