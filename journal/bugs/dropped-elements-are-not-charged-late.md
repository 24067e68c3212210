# An array's elements were not charged if their tickets came after a release or a cancellation

**How it showed.** From reading. An element that ran on a fenced server, and had no record when an operator gave up waiting, was free.

**The cause.** The list of what may still be booked was kept by job, and such an element was none yet.

**The fix.** The array has one entry there, with the indices that had no records.

**The test.** `tests/scheduler/core/test_arrays_on_fenced_servers.py`.
