# `srun ... &` was stopped as its user typed, and its job killed

**How it showed.** The shell said "Stopped", and two minutes later the job was hung up. An independent test of the clients found it.

**The cause.** It read a terminal that was not its to read, and SIGTTIN stopped the thread that keeps the step alive too.

**The fix.** One reader serves `srun`, `hocket exec` and `hocket shell`. It blocks SIGTTIN, and waits to be in the foreground.

**The test.** `test_in_the_background_srun_leaves_the_terminal_alone_and_runs_on` in `tests/slurm/test_srun_anywhere.py`.
