# Neighbours' launchers met at one port (partly mended)

**How it showed.** Of 12 jobs of `torchrun --rdzv-backend c10d` on a server, 9 joined a neighbour's rendezvous and never ran. Elements that ran Accelerate from a shell raced for port 29500. An independent test of the clients found it.

**The cause.** Both disregard `PET_MASTER_PORT`.

**The fix.** A torchrun that is the job's command gets `--rdzv_endpoint`, with the job's own port. In a script both launchers still meet at a fixed port.

The first try mended scripts too, by `PET_RDZV_ENDPOINT`. That beats any other port, so scripts with `&` were spared. An independent test then broke
launchers under `xargs -P`, and a torchrun that a worker starts. It was undone.

**The test.** `test_c10d_gets_the_job_s_port_by_an_option_which_no_worker_inherits` in `tests/agent/executor/test_launcher_options.py`. The next is expected to fail.
