# A job's own failure was blamed on a server that was only silent

**How it showed.** A `#SBATCH --requeue` script of two servers failed by itself while the other server's agent, or the replicas,
restarted. It was run again, though that option restarts only after a lost server. Any job that failed then named no rank, and
blamed the healthy server. An independent check of the promises found it.

**The cause.** A crash beside a silent server is put down to that server, since it may be dead. The blame went back only if the
silent server then reported an earlier crash, and not if it came back sound.

**The fix.** The first crash is kept too, and is the job's own once every task is gone, if none was lost and the silence lasted at
most 15 s. That is a new rule, so the state has format 5. **After a longer silence the bug is still there.** Giving the blame back
then too [did more harm](cut-off-script-is-not-restarted.md). The next attempt of a job still avoids the silent server.

**The test.** `tests/scheduler/core/test_order_of_exits.py`: `test_a_failure_is_the_job_s_own_if_the_silent_server_was_not_lost`.
`test_but_not_if_only_its_agent_was_away` is expected to fail.

**Since then.** `test_but_not_if_only_its_agent_was_away` passes.
