# A job with no srun and no step succeeded

**Found by** a review of the known issues. An inner script replaced the PATH, found no `srun`, and the job succeeded with a warning.

**Cause.** A complaint counted only if the batch script's own text set the PATH.

**Fix.** It also counts if it comes from a program that the script runs, and the job has had no step. The first try asked only that the script name `srun`. That failed three sound scripts of the tests, which print an old log and skip their step.

**Cost.** A job that prints its own inner script's old complaint, and has no step, fails.

**Tests.** `test_nor_one_that_has_had_no_step_since_something_else_set_its_path`.
