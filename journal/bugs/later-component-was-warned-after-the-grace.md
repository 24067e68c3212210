# A later component was warned only after the script's grace

An independent test of the fixes found it. A script requeued itself, ended, or reached a shorter limit, while one step ran over two components. Rank 0 was warned, waited for rank 1, and was killed after 30 s. Only then was rank 1 warned, so nothing was saved.

**The cause.** The scheduler ends the other parts once the first has reported its end. That end waited for `srun`, whose tasks there nobody had signalled.

**What was considered.** If the component's shim began its own end, the scheduler could hear of that first, and fail a set that was to be requeued.

**The fix.** Two seconds after its own warning, `srun` asks the shim of each of its steps in another component whether that is ending. If not, it passes the warning on. So a cancellation, which reaches every shim, still gives one signal.

**The cost.** Those tasks lose 2 s of their grace. The signal goes to each task's process group, as under Slurm. If a component's agent is over 2 s late with a cancellation, its tasks are signalled twice.

**The test.** `test_an_end_that_begins_in_the_script_warns_all_its_tasks_once` in `tests/slurm/test_ends_of_components.py`.
