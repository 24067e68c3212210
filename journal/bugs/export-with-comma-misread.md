# A quoted value with a comma in `--export` was lost

**How it showed.** With `--export='ALL,"SEEDS=1,2,3"'` the script got no `SEEDS`, and used its default.

**The cause.** The list was split at every comma.

**The fix.** It is not split within quotes, and those around a whole item are taken off. A quote that is not closed is
refused.

**The test.** `tests/slurm/test_as_slurm.py::test_export_does_not_split_within_quotes`.
