# Two live jobs had one `MASTER_PORT`

**How it showed.** An independent check found two live jobs with the same `MASTER_ADDR` and `MASTER_PORT`. A rank of the
first that connected late could have reached the second, which might be another user's.

**The cause.** The port followed from the job's lowest slot on its first server. That slot is freed when its own task
ends, though the job's other tasks live on.

**The fix.** The scheduler gives a job of several servers a port that no other live job has on that server, from 29800
to 29927 (`scheduler/core/gang_ports.py`). Jobs of one server and steps keep their ports, and a script may still name
29500. Firewalls between servers must allow the new range. Jobs, servers and launches each have a new field. Entries of
format 1 keep the old port. A port can still be shared if 128 live jobs began on one server, or by chance with a job
that a restore forgot.

**The test.** `test_a_gang_keeps_its_port_after_its_first_server_is_freed`, in `tests/scheduler/core/test_gang_ports.py`.
