# After a restore, a script waited for good for a server that was lost

One server of a gang came back with an empty disk, and a backup was restored. The other's trainer left, and its script stayed stopped.
An independent tester of restores found it.

The guard awaited a lost server too, and relied on the scheduler to stop the job. But after a restore the scheduler leaves the other tasks alone, since they may be finishing.

Now a server that the guard awaits, and that the scheduler has as lost, counts as cut short, which ends the task. One whose shim had said that it had finished is not awaited.
It costs nothing more, since such an attempt cannot succeed.

Test: `test_a_guard_that_awaits_a_lost_server_ends_its_task` in `tests/agent/shim/test_farewell.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_farewell.py`.
