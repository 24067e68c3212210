# A script's ulimit did not reach its tasks

**How it showed.** After `ulimit -n 777`, `srun`'s tasks had the agent's limits. An independent tester of the clients found
it.

**The cause.** Tasks are children of a shim, and nothing told it.

**The fix.** `srun` passes its soft limits in `SLURM_RLIMIT_` variables, as Slurm does. They are set under the job's account,
after any launcher, and never above the hard limits.

**The test.** `test_a_script_s_limits_reach_its_tasks` in `tests/slurm/test_as_slurm.py`, and
`test_bash_functions_and_limits_act_only_after_the_launcher` in `tests/agent/executor/test_launching.py`.
