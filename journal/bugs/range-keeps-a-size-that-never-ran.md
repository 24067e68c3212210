# A job with a range was held to the size of an attempt that never began

An independent test of the scheduler found it. `drain --move` ended a gang of 8-24 that was still on standby.
It then waited for all 24 beside two idle servers.

An attempt counted as never run only if its cause was a withdrawal. It now also does if every row says so,
whatever ended it. That is recorded as the attempt closes, so that older entries replay as they did.

`tests/scheduler/core/test_size_ranges.py::test_nor_does_one_that_is_stopped_before_it_begins`.
