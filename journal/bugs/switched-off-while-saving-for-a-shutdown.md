# A server was switched off while its jobs saved for a shutdown

**How it showed.** With automatic fencing, a save that took longer than `silent_s` was lost, whatever the job's grace. An independent test of the servers found it.

**The cause.** The jobs' unit ran the agent again only after the last shim had ended. Until then the server was silent, and held jobs.

**The fix.** The unit starts that agent as soon as it has warned the shims. The agent says that it is shutting down, reports each end as it comes, and leaves last.

**The cost.** The server is still silent while that agent starts, for a second or two. A server that loses its network in a shutdown is fenced like any other.

**The test.** `test_it_is_heard_while_a_job_saves_and_then_runs_the_epilog` in `tests/end_to_end/test_shutdown.py`.
