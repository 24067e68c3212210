# Mass cancellations during a restore got no answer

**How it showed.** At 100,000 servers, seven cancellations by state exited with 75 while servers were unheard. `hocket doctor` also advised fencing servers that only awaited their turn. An independent test of the operator's tools found both.

**The cause.** From reading, and not reproduced at that size. Each of a backup's jobs has its own command, which the restore refuses. So a retry of a request that had run out of time began with the first job again.

**The fix.** Such a request is answered in time with the jobs that it did not reach, as one for arrays is. `hocket doctor` tells unreported servers from silent ones.

**The test.** `tests/scheduler/api/test_cancelling_in_bulk.py`.
