# At a new size, a job was first timed by its old size's loop

**How it showed.** `why` called that loop measured. It was among the known issues.

**The cause.** A loop was kept without its size.

**The fix.** At another size it counts as remembered, which is enough to place a job but not to time it.

**The test.** `test_but_not_if_it_starts_at_another_size` in `tests/scheduler/queueing/test_learned_loops.py`.
