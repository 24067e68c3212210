# A later component was warned only after the script's grace

An independent test of the fixes found it. A script requeued itself, ended, or reached a shorter limit, while one step ran over two components. Rank 0 was warned, waited for rank 1, and was killed after 30 s. Only then was rank 1 warned, so nothing was saved.

**The cause.** The scheduler ends the other parts once the first has reported its end. That end waited for `srun`, whose tasks there nobody had signalled.

**What was considered.** If the component's shim began its own end, the scheduler could hear of that first, and fail a set that was to be requeued.

**What was tried, and undone.** Two seconds after its own warning, `srun` passed it on to its steps in components that were not ending. An independent test of that fix found a worse bug. The signal went to each task's process group, and that shim had frozen nothing. So `train | tee log` lost its trainer in the save, and `train; publish` with a trap published half a model. A cancellation that reached a component late did the same.

**It is open.** Only the component's shim can warn its tasks safely. So the scheduler must hear that the script's end has begun, and order the other parts to end with an outcome that is not yet known. Until then those tasks are warned up to 30 s late, with their whole grace.

**The tests.** `test_an_end_that_begins_in_the_script_warns_all_its_tasks_once` in `tests/slurm/test_ends_of_components.py` is expected to fail. `test_an_end_that_begins_in_the_script_holds_a_later_components_wrapper` fails with the undone fix.
