# A borrower with a mesh killed every planner, once one of its tasks had ended

**Found by** an independent test of timing. Each new planner died on the same job, and then best-fit ran the whole site, with no turns for anyone.

**Cause.** The lender took a borrower's last tasks for a smaller training. A pipeline cannot shrink by one server, so its matrix named a rank that the placement lacked.
An owner's last tasks were already only slots.

**Fix.** A borrower's last tasks are only slots too: they have no traffic, and nothing is learned from them (`Lender.last_tasks`).

**The kind.** Any error on one job cost everybody their plans. Now the planner's process names the job, and the next planner gets it plain (`scheduler/planning/set_aside.py`).

| way to find the job | verdict |
| --- | --- |
| The fact that was being told. | Too little: this kind of error also comes in a decision, or an explanation. |
| Halving the jobs over several briefings. | It is exact, but takes 17 briefings at 100,000 jobs, while nothing starts. |
| The innermost frame of the traceback that has a request. | Kept. It may be wrong, so the first step only ignores the job's traffic, and lets it run. |

The cost is one restart of the planner for each such job or array. After 20 in ten minutes, or a death with no traceback, best-fit stands in as before.

**Tests.** `tests/scheduler/planning/test_set_aside.py`.
