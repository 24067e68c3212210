# Separate copies, and wrong numbers of processes, succeeded

**Found by** a review of the known issues. A wrong launcher option trained a copy on each server, a missed launcher ran in each process, or Accelerate used its own size. Dependents then started.

**Cause.** Each was only a warning; see [the reasons](../doubts-about-launchers.md).

**Fix.** Exact copies fail after 60 s, or 15 minutes if the scripts may hold a check before the training. A job whose `--process-per` was guessed fails once two processes of a server have each made a world, or if its first work is an `accelerate launch` of another size that has no `--num_processes`. Giving Accelerate the job's size in a script was not built. It reads no variable for that, a new PATH hides a wrapper, and a shell function makes `$!` name a subshell.

**Cost.** Workers that take shards from a queue need `HOCKET_SEPARATE_WORLDS=1` again. Copies that differ by a random name, and a launcher that never runs, still only get a warning.

**Tests.** `tests/agent/shim/test_worlds.py`, and `test_a_script_that_says_one_node_in_a_variable_fails`.
