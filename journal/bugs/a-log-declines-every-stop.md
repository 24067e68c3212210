# A log in JSON or SQLite declines every stop

**How it showed.** An independent test of the fixes logged each step's loss by reading a file and rewriting it. Release 0.3 stopped such a job.

**The cause.** [The fix for a step that counts in a file](a-timer-hides-lost-state.md) declines, since nothing tells a log from state.

**The fix.** None has held. Such a job was made to park before the step after its checkpoint, so that no step ran twice. Logs and counts were then exact, but the step's results were no longer compared. An independent test kept an array in a file that the script makes as it starts, and the job ended with other weights, in silence. Checksums of the file caught that, but not a file in a new temporary folder, which looks like a log that each attempt begins anew. A decline that names its cure is the lesser harm, so both were undone.

Putting the file back as it was before the recorded step was weighed, and not built. Hocket would overwrite a file that it did not write, and that
other programs may share. And a script that makes the file anew at each start would fail its replay, where today it trains on.

**The test.** `tests/gate/test_exact_resumes.py`, `test_a_log_that_each_step_rewrites_declines_nothing`, is expected to fail.
