# Two live jobs had one `MASTER_PORT`

**How it showed.** An independent check found two live jobs with the same `MASTER_ADDR` and `MASTER_PORT`. A rank of the
first that connected late could have reached the second, which might be another user's.

**The cause.** The port followed from the job's lowest slot on its first server. That slot is freed when its own task
ends, though the job's other tasks live on.

**The fix.** The scheduler gives a job of several servers a port that no other live job has on that server, from 29800
to 29927 (`scheduler/core/attempts/gang_ports.py`). Jobs of one server and steps keep their ports, and a script may still name
29500. Firewalls between servers must allow the new range. Jobs, servers and launches each have a new field. Entries of
format 1 keep the old port. If 128 live jobs began on one server, further ones get ports from 29938 up. A server
cannot be removed while a live job has its port there, since it would have another number if it were added again. Those
two rules are behind new last fields of `Decided` and `RemoveServer`. An agent that registers says where its job meets
(`Status.meeting`, `Server.orphans_meeting`), so a job that a restore forgot keeps its port too. At first any
agent could thus close any port to another server's jobs, their own `MASTER_PORT` included. Now its word counts only for a job
that it had when first heard after a restore, and only for one port from 29800 to 29927.

**Still open.** Such a job's port is unknown while none of the servers on which it lives on has been heard since the
restore, or if an earlier release started it and its agent has restarted. Nor is a port from 29938 up kept. If its first task has ended, a new job of several
servers that begins there has one chance in 128 of getting its port. A server that is unheard with such a job looks just like
one without. The only safe answer would be to start no job until every server is heard or fenced, and we did not take it.

**The tests.** All of `tests/scheduler/core/test_gang_ports.py`, where the unheard case of
`test_a_gang_that_a_restore_forgot_keeps_its_port` is expected to fail, and
`test_a_new_agent_says_where_a_job_that_it_adopts_meets` in `tests/agent/test_inheritance.py`.
For `srun`, `tests/slurm/test_scripts.py::test_srun_in_a_shell_meets_at_the_gang_s_own_port_on_the_first_server`.

**Since then.** `test_a_gang_that_a_restore_forgot_keeps_its_port` passes.
