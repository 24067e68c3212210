# A ticket that came after a release was not charged

**Found by** reading the code of restores.

**How it showed.** A job ran after the backup. After the restore its server was fenced, and the job was released or cancelled. When the server came back, that run was free.

**The cause.** Only an attempt that was adopted, or found before the release, was booked.

**The fix.** `attempts/late_tickets.py` keeps what such a job has paid for, and charges its user for each further task once.

**Its cost.** While any server is fenced, the ledger keeps a short record of up to 20,000 such jobs.

**The test.** `test_a_ticket_that_comes_after_a_release_or_an_end_is_paid_once` in `tests/scheduler/history/test_corrections.py`.
