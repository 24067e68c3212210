# A CPU job could take a training's `MASTER_PORT`

**How it showed.** An independent test of the servers had a CPU job listen on a range of ports. Another user's rank then talked to it.

**The cause.** A task was kept only from the ports of gangs that were there when it started.

**The fix.** A CPU job is kept from all the gangs' ports but its own.

**The test.** `test_a_cpu_job_cannot_take_the_ports_of_later_gangs` in `tests/agent/test_sound_jobs.py`.
