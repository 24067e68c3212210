# When the scale run excuses a forgotten job

A soak at 3,000 servers ended with 40 violations. The verdict was then changed, so an independent
check went through the leader's log and the servers' records.

**All 40 were the test's fault.** Exactly 20 forgotten jobs had been cancelled before any rank ran, and
each counted under both P1 and P9. The verdict knew of a job's end only from its ranks. At least 80,363
jobs had finished after each of the 20, and the history held the latest 77,949.

**But the excuse was too wide, before the change as well as after.** It covered any job that had ended
10 minutes ago. In that soak only 63,109 jobs ended in the last 10 minutes, so about 14,800 could have
been lost unseen. In a long, quiet run, where nothing may be forgotten, nearly all could. A job is now
excused only once 77,000 others have finished after it. On the soak's records that covers all 105,651
forgotten jobs, and 949 more, which is slack for the servers' order differing from the log's.

**The promise was too large.** It said about 90,000 jobs. The bound is 150 MB, which held 78,000 of
these. The documents now say so.

No other change to a checker loosened it for an existing schedule. The schedules `wrong-fence` and
`restore` have waived whole promises since they were written, which is wider than the fine print needs.
The scale run's P1 asks that a job is found, and not why it failed; only the fault tests ask that.
