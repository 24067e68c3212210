# A script that tidied /dev/shm lost `srun`

**How it showed.** After `rm -rf /dev/shm/*` no step could start. An independent test of the clients found it.

**The cause.** The job owned its key, its sockets, its gate's file and its list of servers, so the sticky bit did not guard them.

**The fix.** In a private /dev/shm they stay root's, and the job uses them by its group.

That did nothing for `--no-private-shm` or `--single-user`, and made `rm` fail a script under `set -e`. So the files' names now also begin with a dot, which `*` does not match.

**What is left.** Under those two options `find -delete` still removes them, and a job can delete its tap's folder. A folder outside /dev/shm, as a guest has, was not tried. Files that a killed shim of 0.5 left under the old names stay until a reboot.

**The test.** `test_a_job_that_tidies_its_shared_memory_keeps_hockets_files` in `tests/agent/executor/test_accounts.py`, and `test_a_script_that_tidies_shared_memory_keeps_its_steps` in `tests/slurm/test_outcomes.py`, whose case `find` is expected to fail.
