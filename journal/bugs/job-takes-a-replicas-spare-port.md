# A job took a port that its guest had chosen for a replica

**How it showed.** When the replicas moved there, the scheduler failed every 5 s, and the job could not be cancelled. An independent test of guests without Slurm found it.

**The cause.** The ports were chosen when the node joined, and nothing held them.

**The fix.** The keeper binds them until it starts a replica.

**The test.** `test_no_job_can_take_a_port_before_its_replica_does` in `tests/guest/test_allocation.py`.
