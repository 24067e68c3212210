# `hocket submit --servers` made a script's `srun` crash

**How it showed.** No task ran, and the job succeeded. `--cores` and `--memory` left the variables of the old sizes. An independent test of
the clients found it.

**The cause.** Those options were laid over the job after Slurm's variables had been worked out.

**The fix.** They are turned into Slurm's options first.

Also, any error of an `srun` that has started nothing now fails the job, as a refusal does.

**The test.** `test_a_script_that_is_given_more_servers_runs_tasks_on_all` in `tests/slurm/test_running_scripts.py`.
