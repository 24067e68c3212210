# Two live jobs had one `MASTER_PORT`

**How it showed.** An independent check found two live jobs with the same `MASTER_ADDR` and `MASTER_PORT`. A rank of the
first that connected late could have reached the second, which might be another user's.

**The cause.** The port followed from the job's lowest slot on its first server. That slot is freed when its own task
ends, though the job's other tasks live on.

**The fix.** The scheduler gives a job of several servers a port that no other live job has on that server, from 29800
to 29927 (`scheduler/core/gang_ports.py`). Jobs of one server and steps keep their ports, and a script may still name
29500. Firewalls between servers must allow the new range. Jobs, servers and launches each have a new field. Entries of
format 1 keep the old port. If 128 live jobs began on one server, further ones get ports from 29938 up. A server
cannot be removed while a live job has its port there, since it would have another number if it were added again. Those
two rules are behind new last fields of `Decided` and `RemoveServer`.

**Still open.** A restore may forget a job whose first task has ended while others live on. A new job of several servers
that begins on that server then has one chance in 128 of getting its port, and no job there is kept from binding it.
Agents would have to report their orphans' ports, which we have not built, and all of them would have to be heard first.

**The tests.** All of `tests/scheduler/core/test_gang_ports.py`.
For `srun`, `tests/slurm/test_scripts.py::test_srun_in_a_shell_meets_at_the_gang_s_own_port_on_the_first_server`. `test_a_gang_that_a_restore_forgot_keeps_its_port` is
expected to fail.
