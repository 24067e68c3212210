# A latest start ignored the extension of a job with a finished task

**How it showed.** The first job was still promised the old start, and then one within 0 s. An independent test of the running
system found it.

**The cause.** The planner knows such a job only by its lingering tasks, and was not told of those again.

**The fix.** It is told, and makes its promise anew.

**The test.** `test_a_latest_start_follows_the_extension_of_a_job_with_a_finished_task` in
`tests/scheduler/queueing/test_calendar.py`.
