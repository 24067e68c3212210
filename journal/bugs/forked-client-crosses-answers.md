# Forked workers read each other's answers

**How it showed.** Workers of a `multiprocessing.Pool` shared a client that their parent had used. 5 of 504 submissions were
acknowledged with another job's number, and never made. An independent tester of the clients found it.

**The cause.** A fork copied the idle TLS connections with their keys, so one process could decrypt another's answer. The
connections to a job's shims were kept the same way.

**The fix.** Both now keep them in `client/idle.py`, which gives a connection only to the process that made it. It costs a
child one handshake.

**The test.** `test_a_forked_child_shares_no_connection_with_its_parent` in `tests/client/test_caller.py`, and
`test_a_forked_child_shares_no_connection_to_a_shim` in `tests/slurm/test_srun_streams.py`.
