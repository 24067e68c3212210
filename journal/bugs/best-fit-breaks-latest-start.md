# The stand-in planner broke a promise that was in the log

The planner's process was killed three times, so best-fit stood in. It put a job with a limit of 30 days on
the server that the first job had been promised within half a minute.

Only Hocket's own policy read the promises in the log. Best-fit's backfill counted free accelerators and not
servers, and its first job was the oldest, whoever had been promised.

Every planner now keeps the time limits and standings that promises rest on. While a job that has been first
waits, the other policies start jobs by plain backfill against that promise. The stand-in always does, and so
makes promises too. The exception for it in the promises is gone. The cost: meanwhile they look only at the
first 30 jobs of each size and priority, and place them by best-fit.

`tests/scheduler/queueing/test_other_planners.py`: `test_another_policy_keeps_a_promise_and_still_backfills`,
`test_best_fit_makes_promises_while_it_stands_in`, and random streams through deaths of the planner.
