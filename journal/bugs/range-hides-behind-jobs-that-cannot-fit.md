# Thirty jobs that could not fit hid a job with a range

An independent test of the scheduler found it. With one server drained, a job of 8-32 waited beside 24 idle
accelerators, behind 30 jobs of 32.

The planner sees the first 30 jobs of each line, and a range was filed by its largest size. It is now filed by
its least, which says whether it could fit. The largest counts only to a power of two, so that there are few
lines.

`tests/scheduler/queueing/test_waits_beside_room.py::test_a_range_passes_any_number_of_jobs_that_cannot_fit`.
