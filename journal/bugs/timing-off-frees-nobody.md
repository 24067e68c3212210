# `timing off` freed no borrower, and no job while best-fit stood in

An independent test of turns found both, in real bytes. The command succeeded, and the job was held in every loop as before.

**The cause.** The command only set a flag, and left the rest to the planner. The stand-in makes no new plans, and only an owner's view was compared with its last.

**The fix.** The log takes the turns out of the plan in the same entry, and out of any decision that was on its way. For the whole site it frees 1,000 tasks an entry, and the backlog does the rest.
Owners' and borrowers' views are compared in one place. A planner also notices that the log has ended a job's turns, since timing may go off and on again between two of its rounds.

**What it cost.** One more index, of the jobs that have turns. The stand-in still does not plan the neighbours of a freed job again; their gates' budgets bound the loss.

**The tests.** `tests/scheduler/core/test_timing_off_needs_no_planner.py` and `tests/planner/test_timing_of_borrowers.py`.
