# A script's PYTHONHOME crashed every srun

**How it showed.** After a script had set `PYTHONHOME` for another Python, no task ran, and the job succeeded if its last
line did. An independent tester of the clients found it.

**The cause.** Slurm's commands were links to the `hocket` program, whose Python obeyed the script's variables.

**The fix.** Inside a job they are links to `site/slurm-command`, which starts the agent's own Python with `-E`. No shell
comes between, so the tasks' variables stay as they are. It needs `env -S`, of coreutils 8.30, and an agent whose Hocket is
installed and not merely on its `PYTHONPATH`. Otherwise they are links to the program, as before.

**The test.** `test_the_commands_do_not_mind_a_script_s_own_python` in `tests/slurm/test_as_slurm.py`.

At first that [broke them under `env -i`](commands-need-a-variable.md).
