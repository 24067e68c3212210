# A batch script never got a variable named RANK

**How it showed.** A sweep with `--export=ALL,RANK=64` trained every job with the script's default.

**The cause.** The shim knows a process by its `RANK`, so the agent set its own and then removed it.

**The fix.** The `env` that removed it puts the submitted one in its place, if there is one. That value shows for a
moment in a command line.

**The test.** `tests/slurm/test_as_slurm.py::test_a_variable_named_rank_is_the_user_s`.
