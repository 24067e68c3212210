# `scancel` ignored its variables

**How it showed.** `SCANCEL_STATE=PENDING scancel --me` cancelled running jobs. An independent test of the clients found it.

**The cause.** It read none.

**The fix.** Those of its filters are honoured, and the others that matter are refused by name. They select nothing by themselves, so
`scancel $UNSET` is still an error.

**The test.** `test_scancel_honours_its_variables_or_refuses_them` in `tests/slurm/test_changes.py`.
