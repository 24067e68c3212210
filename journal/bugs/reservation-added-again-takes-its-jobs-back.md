# A reservation that is added again takes its jobs back

**How it showed.** The waiting jobs of a removed reservation are promised the common queue. If one of that name is added, to begin before the old end, they wait for it again, even for a week on an idle site.
An independent test of the fixes pointed this out. 0.3 does the same.

**The cause.** [The fix for later reservations](next-reservation-takes-a-job-back.md) counts this as an edit of the old entry, in `first_job`.

**What was tried.** That page's first fix had no such exception, and was undone because five tests expected the jobs to return. Their referee would have to change with it.
For a time this case was a passing test of the weaker rule. It is an expected failure again.

**The fix.** The exception is gone, with `removed_calendar`: every new entry has only the jobs that are submitted after it. `change` is the way to edit one. The referee of `queueing/test_calendar.py` lost the same exception.
The mixed stream's referee tells entries apart by their reasons, and failed on 5 of its first 80 seeds until the fix.

**The test.** The last case of `test_a_job_stays_in_the_common_queue_once_its_reservation_is_over` in `tests/scheduler/queueing/test_starving_jobs.py`.
