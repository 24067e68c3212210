# A restore that was done was said not to be

**How it showed.** If the operator's machine was a few seconds ahead of the replicas, `hocket store restore` could say that the
store went on without it, and to run it again. Earlier releases waited for two minutes, and failed. An independent tester of the
operator's tools suspected it, and a test then showed it.

**The cause.** The time of the restore is by a replica's clock, and was compared with the time of the order by the operator's.

**The fix.** The command measures those clocks anyway, and now allows for the slowest. It cost nothing.

**The test.** `tests/store/test_restoring.py`: `test_a_restore_from_a_machine_whose_clock_is_a_little_ahead_is_seen_to_be_done`.
