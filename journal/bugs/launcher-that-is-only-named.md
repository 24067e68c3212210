# A script that only named a launcher got one process a server

An independent test of the clients found it. After `STRATEGY=deepspeed` or `conda activate deepspeed`, a job of 16 ran 2 ranks and succeeded.
Every assigned value was read as a command, and so was any word after a wrapper.

A value is read as a command only if it has something to launch, or its variable is used as a command. The word after a wrapper's
option needs something to launch too. A word with no arguments, or before `python`, is no launcher.
The first try dropped too much: see `launcher-in-a-variable-is-missed.md`.

Not mended: a launcher in a branch that is not taken still counts. Text cannot show the branch, and refusing every script
with both `torchrun train.py` and `python train.py` would break many sound ones.
Knowing the branch would not settle it: under 0.3 that `python train.py` ran once on each server, as a program that starts its own workers needs.
`NAME="deepspeed $DATE"` reads as `CMD="deepspeed $OPTIONS"` does. So a variable that is named like a label counts only if it is run.
`hocket submit` now names the launcher that it has found in a script.

A second test of the clients found `mpirun --version`, `conda list deepspeed >file` and `python $SCRIPT --dist deepspeed "$@"`.
A launcher that gets only a question or redirections no longer counts, nor does a bare name among a Python program's options.
That rule at first took `uv run --python $PYTHON` for such a program.

`tests/client/test_scripts.py`: `test_a_script_that_only_names_a_launcher_runs_for_each_accelerator`.
There, `test_a_script_that_passes_its_launcher_by_runs_for_each_accelerator` is expected to fail.
