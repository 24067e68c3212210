# Any job could take the steps' port of a CPU job

**How it showed.** An independent test of the servers listened from port 30600 up, and another user's CPU job of two servers failed.

**The cause.** Only the steps' port of trainings was guarded, and a CPU job's goes with its seat.

**The fix.** Every task is kept from the steps' ports of all other places.

**The test.** `test_a_cpu_job_cannot_take_the_ports_of_later_gangs` in `tests/agent/test_sound_jobs.py`.
