# A restore that was ordered during a cold start was dropped

**How it showed.** The command waited, and failed. No data was lost. An independent tester of [that
fix](failed-restore-happens-later.md) found it, before any release.

**The cause.** The generation that the replica was helping to begin was taken for one that the others had begun without it.

**The fix.** What it had promised by the time of the order counts as known.

**The test.** `test_a_restore_that_is_ordered_while_a_seed_is_made_is_carried_out` in `tests/store/test_restoring.py`.
