# A server that died in an outage paid for all of it

**Found by** reading the rules for charges.

**How it showed.** A server died just after the scheduler stopped, and was fenced when that came back. Its tasks paid for the whole outage, and what is booked never falls.

**The cause.** A task with no record paid until its server was found silent, which cannot happen until an outage ends. That guess was kept because a late record could not always raise a charge.

**The fix.** It pays only until the outage began. Its record raises that when its server returns, [also after its job has finished](record-after-the-end-is-not-booked.md). Until then the job has `charged_at_least`.

**Its cost.** A task that ran through an outage, and whose server never returns with its disk, does not pay for the outage. Estimates dip after an outage, until the servers have reported.

**The test.** `test_a_task_with_no_record_pays_only_what_is_proven` and the next one in `tests/scheduler/core/test_measured_times.py`.
