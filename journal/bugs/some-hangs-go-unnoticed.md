# Some hangs go unnoticed (open)

**How it shows.** A job stands still after one task has finished, before its tenth loop, or on one server with no gate. It was among the known issues.

**The cause.** A hang needs every server of the job to see its loops stall.

**The fix.** None was built. A last rank that evaluates or uploads looks the same, as does a job that waits for its data.
Counting finished tasks as stalled would show every such last rank as hung after 40 s, and `--restart-if-hung` would end it with its work done.
Asking whether it still computes does not tell them apart either, since a rank that waits in a collective spins.

**The test.** `test_a_job_that_stalls_after_one_task_has_finished_is_hung` in `tests/agent/test_sound_jobs.py` is expected to fail.
