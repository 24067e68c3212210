# Jobs that waited for a shrunken server hid a smaller one

**How it showed.** An independent tester of the queue shrank one of three servers. Thirty jobs that needed all three waited, as they
[should](queued-job-fails-if-servers-shrink.md). So did their user's next job, beside the two idle servers that it needed.

**The cause.** Only the first 30 of a line are looked at. Such jobs were put in lines like those for exclusions, which mix sizes.

**The fix.** A job that excludes nothing is in a line of its exact size. That costs a longer front while servers are too small.

**The test.** `test_nor_one_that_needs_fewer_servers`, in `tests/scheduler/queueing/test_shrunken_servers.py`.
