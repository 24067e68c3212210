# Submissions alone hung every planner

On 3,000 servers, one user queued jobs of 1,500 sizes that declared very heavy traffic. A round took a minute,
so each new planner was killed at 20 s, and best-fit stood in for everybody.

To choose the head, the selector worked out what each job would lose even on an empty cluster. It skipped a
job only if its claim could not win without that weight, and where the weight was near 0 for all, it skipped
none. That work was counted nowhere. Nor was looking for jobs to stop, which one call did for any number of
waiting jobs. Each waiting job also kept its matrices, megabytes of them.

The window counts its effort, in servers of the jobs that it works on. Choosing the head, choosing from the
rest, and the starts of one round each have a bound, and the next round goes on with the work. Waiting jobs
keep a few numbers, and their matrices go with the other caches. The cost: behind thousands of new large jobs,
the strongest claim may be found only after some rounds. The promise does not depend on it.

`tests/planner/test_effort.py`: `test_heavy_declarations_are_worked_out_a_few_in_each_round`,
`test_such_a_queue_does_not_use_up_the_effort_for_a_job_that_fits`,
`test_waiting_jobs_do_not_keep_their_matrices` and `test_rooms_are_made_a_few_in_each_round`.
