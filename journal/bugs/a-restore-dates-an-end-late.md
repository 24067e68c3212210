# A job that ended before a restore was shown as having run until then

**How it showed.** A job of a minute had an elapsed time of an hour. It was among the known issues.

**The cause.** An end was dated by the entry that heard of it.

**The fix.** If every task that ran in the backup had ended when its server was first heard, the end is the placement's date plus the
greatest age. An agent's date would need its clock to be right. The result is early by the time that the launch took. An array's own
record still ends when its last element is heard of.

**The test.** `test_it_keeps_the_date_of_its_end` and the next two, in `tests/scheduler/core/test_restored_ends.py`.
