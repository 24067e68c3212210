# Tasks on other servers had no `scontrol`

**How it showed.** A task that ran `scontrol show hostnames` on any server but the first got "command not found", and so
no `MASTER_ADDR`.

**The cause.** The commands' folder has another name on each server, and `srun` exported the first server's `PATH`.

**The fix.** The shim puts its own folder before a step's `PATH` if that lacks it. A task to which no `PATH` is exported
keeps the job's. It cost nothing.

**The test.** `tests/slurm/test_as_slurm.py::test_each_task_has_its_own_server_s_commands`.
