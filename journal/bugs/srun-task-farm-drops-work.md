# A farm of `srun ... &` ran only 64 of its commands

**How it showed.** A loop of 80 `srun --exclusive -n1 ... &` started 64 at once. The rest were refused, `wait` gave 0,
and the job succeeded.

**The cause.** A shim has room for 64 steps, and `srun` gave up when it was refused. It waited only for GPUs.

**The fix.** The locks by which steps share GPUs now also count a server's room for steps and processes, and with
`--exclusive` or `--exact` the job's CPUs, from the new `SLURM_JOB_CPUS_PER_NODE`. A step takes all that it needs at
once, or waits. If steps from outside have the room, the shim answers `retry_later` and not `conflict`, and `srun` asks
again. Exclusive steps now run only as many at once as the job has CPUs.

**The test.** In `tests/slurm/test_as_slurm.py`: `test_a_farm_waits_for_room_on_its_server`,
`test_exclusive_steps_keep_to_the_job_s_cpus` and `test_srun_waits_for_room_that_a_step_from_outside_has`.
A review found that no signal could end the wait for room that a step from outside held. Now any does:
`test_a_signal_ends_an_srun_that_waits_for_room`.
