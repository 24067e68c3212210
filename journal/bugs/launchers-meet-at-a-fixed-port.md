# Neighbours' launchers met at one port

**How it showed.** Of 12 jobs of `torchrun --rdzv-backend c10d` on a server, 9 joined a neighbour's rendezvous and never ran. Elements that ran Accelerate from a shell raced for port 29500. An independent test of the clients found it.

**The cause.** Both disregard `PET_MASTER_PORT`.

**The fix.** Such a job gets `PET_RDZV_ENDPOINT`, with its own port. Giving that to every job would beat `--master-port`, and break launchers that run side by side. So a script with `&`, `xargs` or the like gets none. The first try overlooked `xargs -P`.

**The test.** `test_a_launcher_that_would_meet_at_a_fixed_port_gets_the_job_s` in `tests/agent/executor/test_launcher_options.py`.
