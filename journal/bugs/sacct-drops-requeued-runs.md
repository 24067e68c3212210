# The documented `sacct` command left out earlier runs of requeued jobs

**How it showed.** By reading: no Slurm was at hand. An imported log would lack the work that jobs did before they were
requeued.

**The cause.** Without `--duplicates`, `sacct` gives only the latest record of a job's number.

**The fix.** The command has that option. The importer already takes each row as a job.

**The test.** `tests/sim/test_import.py::test_the_sacct_command_asks_for_every_run_of_a_requeued_job`.
