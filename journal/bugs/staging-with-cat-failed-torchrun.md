# Copying data with `cat` failed a sound torchrun

**How it showed.** In an independent test of the known issues, one server copied for over 50 s while the other's torchrun waited.

**The cause.** Every filter counted as idle, so that server seemed to have nothing left that could join.

**The fix.** A filter is idle only if it reads a pipe from within the job.

**The test.** `test_a_server_that_copies_with_cat_is_not_idle` in `tests/agent/test_sound_jobs.py`.
