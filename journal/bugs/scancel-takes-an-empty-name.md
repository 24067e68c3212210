# `scancel -n ""` cancelled every job that had no name

**How it showed.** `scancel -n "$UNSET"` cancelled all trainings that were submitted without a name, and exited with 0. An independent test
of the clients found it.

**The cause.** The empty value was passed on as a name. Only `hocket cancel` refused it.

**The fix.** The one function that selects jobs for `scancel`, `squeue` and `sacct` refuses any empty filter, and drops empty items of a
list. `hocket jobs` refuses an empty name.

**The test.** `test_an_empty_filter_selects_nothing` in `tests/slurm/test_changes.py`.
