# Every replica stood still on the hour

**Who found it.** It was a known issue.

**How it showed.** The first entry of each hour took 0.3 s with 66,000 running jobs, and a second with 150,000. So did the entry after each 1,000 audited changes.

**The cause.** A reading of usage worked out the cost of every placed job in one entry, and the audit log could reach the history only within a reading.

**The fix.** Entries in the last ten minutes of an hour work the costs out a few at a time. The audit log has records with no usage.

**The cost.** 0.8 s of a core in each hour, in place of 0.3. A running task's part of a reading is rounded to a microsecond. Booked charges are as they were.

**What stays.** The reading is made in one piece after an outage across the hour, and by a replica that loaded a snapshot just before it. A job of 16,384 servers takes 35 ms in one entry.

**The tests.** The cases about the hour and the audit log in `tests/scheduler/growth`, and `tests/scheduler/generated/test_readings.py`.
