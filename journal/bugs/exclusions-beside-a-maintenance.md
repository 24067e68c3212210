# Exclusions beside a maintenance stalled the planner

Once a maintenance of 100,000 servers was entered, jobs with 600 different `--exclude` lists made small jobs wait over 30 s, and the planner grew to 2,800 MiB. An independent test at the system's limits found it.

Each list was joined with all closed servers into a set of 4 MB, which was compared in full at each look-up. Servers that had just gone silent were copied for each job, and best-fit hid closed servers one by one.

Barred servers are now a shared mask and a short list: see [the design](../the-front-of-the-queue.md). In the same scene a small job starts in 0.1 s, and the planner has 421 MiB.

`tests/planner/test_long_queues.py`: `test_exclusions_are_not_joined_with_the_servers_that_are_closed_or_silent`.
