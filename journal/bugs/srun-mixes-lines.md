# srun cut its tasks' lines into each other

**How it showed.** With `srun python predict.py > results.jsonl`, many lines were halves of two records.

**The cause.** It held back an unfinished line only with `--label`.

**The fix.** It always writes whole lines, of up to 1 MiB, unless it has `--unbuffered` or its one task writes to a
terminal. A progress bar on standard error is passed on at once. An unfinished line now shows later.

**The test.** `tests/slurm/test_as_slurm.py::test_tasks_lines_stay_whole`.
