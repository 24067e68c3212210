# Each change of the calendar went through all placed jobs three times

**Who found it.** An independent test of the system at its limits, from the code.

**How it showed.** At 100,000 servers, removing an entry took every replica 85 ms with no job on loan. Each job that had been let in ahead of an entry added two judgements, with no bound.

**The cause.** The entry reviewed every such loan, before and after the change, and counted the jobs on the servers for its answer.

**The fix.** The state indexes those loans. The ledger lists the ones that await their review, and each entry takes 400. An eviction reviews its job first. The answer stops counting at 1,000 jobs.

**What it cost.** While a review lasts, the next change is told to try again. With over 1,000 jobs on its servers, and no longer 5,000, an entry's answer leaves naming them to `hocket calendar`.

**The tests.** The last two of `tests/scheduler/core/test_calendar_work.py`, and the calendar's cases in `tests/scheduler/growth`.
