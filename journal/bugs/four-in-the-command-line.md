# Four small wrong answers of the command line

An independent tester of the clients found them all.

| how it showed | the cause | the fix |
| --- | --- | --- |
| After `update --name`, `cancel --name` and `wait --name` missed elements that had the name, and `cancel` reached one that had another. | Only the array's own name was compared. | A `cancel` that would reach another name is refused. **The missing is open.** Listing an array under its elements' names too was undone: an independent tester of that fix showed that a script, or an earlier client, then cancelled the whole array. |
| `submit --key "$UNSET"` made a new job each time. | An empty key passed for none. | It is refused. |
| With `--cpus-per-gpu`, `SLURM_CPUS_ON_NODE` was 1. | It was counted apart from `SLURM_JOB_CPUS_PER_NODE`. | One count serves both. |
| `submit --accelerators 4` on a script with `--ntasks=2 --gpus-per-task=1` left two of them idle. | The number of tasks was kept. | It follows the accelerators, which must be a multiple of `--gpus-per-task`. |

**The cost.** `cancel --name` reads the elements of each array that it chooses. An array that was renamed while elements ran must be cancelled by number, since those keep their name.
A script of the last two kinds makes another job than before, so
a key that it used before the upgrade is refused as a conflict.

**The tests.** The last four in `tests/cli/test_filters.py`, of which one is expected to fail, and the last two in `tests/slurm/test_options.py`.
