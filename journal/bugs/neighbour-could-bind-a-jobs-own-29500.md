# A neighbour could bind a job's own copy of 29500

**How it showed.** A review of the journal found it by reading: another user's job could take or break a job's rendezvous, even with BPF.

**The cause.** The [translated ports](../each-job-has-its-own-29500.md) were left open on purpose, for scripts that choose a port at random.

**The fix.** They are closed to other jobs, as `MASTER_PORT` is.

**The cost.** About 270 more ports are closed, from 30,900 to 31,891 by default. `29500 + RANDOM % 1000` meets none of them. A range of 10,000 that covers them fails 2.7% more often.

**The test.** `test_no_neighbour_may_bind_a_job_s_own_copies` in `tests/agent/executor/test_usual_ports.py`.
