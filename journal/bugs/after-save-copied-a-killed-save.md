# `--after-save` copied a save that had been killed

**Found by** an independent test of stops. A borrower that was not stoppable outlasted its grace, and the remains of its save replaced the good checkpoint.

**Cause.** Only the path for stoppable jobs looked at how the trainers had left. And no server knew how the others' had, so one new shard could join old ones.

**Fix.** Both paths write to [one record](../one-record-of-saves.md), which the servers share before any copies.

**Cost.** Each server waits for the slowest save. A trainer with only a handler that leaves with an error counts as a failed save, even if it had only lost its peer.

**Tests.** The cells `under way` and `failed` of `tests/end_to_end/test_every_end.py`, and `test_nor_a_save_that_was_killed_or_failed_in_a_job_that_is_not_stoppable`.
