# Next week's reservation took back a job that had joined the common queue

**How it showed.** It then waited for a week on an idle site. An independent test of the running system found it.

**The cause.** A job found its reservation by the name alone.

**A fix that was undone.** An entry noted the number of the next job as it was made, and had no earlier ones. Then a job that names an entry ran outside it
whenever an operator had removed the entry and added it again. Five tests failed, three of them random streams that judge P18, and 0.3 lets such jobs join.

**The fix** is that one, with the exception that it lacked. The last 64 removed entries are remembered. One that is added again, to begin before its old end, is the same entry and keeps its jobs.
The streams' referee went by the name alone too, and now keeps its own record of which jobs are older than an entry.

**Superseded.** That exception [broke a promise too](reservation-added-again-takes-its-jobs-back.md), and is gone.

**The test.** `test_a_job_stays_in_the_common_queue_once_its_reservation_is_over` in `tests/scheduler/queueing/test_starving_jobs.py`.
