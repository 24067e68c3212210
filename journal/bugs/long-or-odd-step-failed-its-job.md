# A step with many files, or a name in Latin-1, failed its job

An independent test of the clients found it, and [the first fix](step-that-cannot-be-sent-fails-nothing.md) only made it loud. Slurm runs such steps.

**The cause.** A shim took requests of 256 KiB, and our JSON library carries only UTF-8.

**The fix.** A shim reads one request at a time beyond 256 KiB, up to 4 MiB, which is twice what Linux usually lets a command have. A start is encoded with Python's own JSON, whose escapes the shim already read back as the same bytes.

**The cost.** A job can make its shim parse 4 MiB at once. In a job that 0.5 started, a step over 256 KiB now waits for its server, where it was refused. An `srun` on a login node still needs UTF-8 and at most 1,024 words, and says so before anything starts.

**The test.** `test_a_step_gets_any_command_that_its_script_could_run` in `tests/slurm/test_outcomes.py`.
