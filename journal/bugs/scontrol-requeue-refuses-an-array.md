# `scontrol requeue` refused an array

**Found by** an independent test of Slurm's commands. The manual says that an array's number means all its elements.

**Cause.** `release` and `update` went through `change_all_of`, and `requeue` did not. It now does, for the running elements.

**Test.** `test_scontrol_requeues_an_array_s_running_elements` in `tests/slurm/test_submitting.py`.
