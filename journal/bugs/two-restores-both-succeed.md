# Two restores at once both reported success

**How it showed.** The members carry out one of the orders, and the other command said "restored" too.
An independent tester of the operator's tools suspected it.

**The cause.** The command waited for any store that had been restored since its order.

**The fix.** The seed holds its backup's digest (the key `hocket-restored-from`, which is new), and the command fails if it is
another's. It costs two more reads of the backup.

**The test.** `test_of_two_restores_at_once_the_one_that_is_passed_over_says_so` in `tests/store/test_restoring.py`.
