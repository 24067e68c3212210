# A sweep with `--ntasks-per-gpu` ran on one GPU

**Found by** an independent test of the clients. Four steps side by side all got the first GPU, and had the job's counts of cores and GPUs in their variables.

**Cause.** That option bound a step's tasks, but counted no GPUs for the step, which so locked none. Two variables were passed on from the script.

**Fix.** The step counts its GPUs by the option, unless another counts them. It sets both variables from its own shape.

**Test.** `tests/slurm/test_shares_of_steps.py`.
