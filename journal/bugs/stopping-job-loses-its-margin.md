# A CPU job's margin was given to others while it was stopping

The simulation of CPU jobs found it, with seed 0, once CPU jobs started in another order: "P3: cores or memory
are given twice".

When a training started, every CPU job that was stopping counted as gone. So borrowers stayed in a margin that
a cancelled job still held through its grace. A job in the margin now counts until it is gone. That may evict a
borrower for whom there would have been room a little later.

`tests/scheduler/queueing/test_cpu_jobs.py::test_a_stopping_job_keeps_its_margin_from_a_borrower_when_a_training_starts`.
