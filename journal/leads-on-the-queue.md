# Leads on servers, the queue and plans

Reviews left these suspicions, with no reproduction.

| lead | verdict | evidence |
| --- | --- | --- |
| A queued job fails if servers shrink. | A bug, mended. | [Its page](bugs/queued-job-fails-if-servers-shrink.md); `tests/scheduler/queueing/test_shrunken_servers.py` |
| A kill for the whole machine's lack of memory is blamed on the job's limit. | A bug, mended. It is tested on files like the kernel's, and no machine was exhausted. Under version 1 of cgroups the limit is still named if the page cache reached it. | [Its page](bugs/server-out-of-memory-blamed-on-limit.md); `test_the_whole_server_s_lack_of_memory_is_not_blamed_on_the_job` in `tests/scheduler/core/test_resources.py` |
| With a cut-off rack and exclusions the first job has no latest start, and `why` blames the wrong thing. | A bug, mended. The old code gave no latest start though every job had a limit, and `why` put that down to jobs without one. | [Its page](bugs/placed-on-racks-with-no-common-spine.md); `test_a_job_whose_only_servers_are_in_a_rack_that_is_cut_off_has_a_latest_start` in `tests/scheduler/queueing/test_features_together.py` |
| The documented `sacct` command lacks `--duplicates`. | Mended, by reading alone: no Slurm was at hand. | [Its page](bugs/sacct-drops-requeued-runs.md); `test_the_sacct_command_asks_for_every_run_of_a_requeued_job` in `tests/sim/test_import.py` |
| One job took 198 s to start in the scale benchmark. | No bug, as far as can be told: jobs that are larger than a rack wait for a better place, for a bounded time. That very job was not seen again. | [Its page](a-long-wait-at-scale.md); `test_a_job_waits_for_a_better_hole_and_says_so_but_not_for_ever` in `tests/planner/test_queueing.py` |

An independent tester left these.

| lead | verdict | evidence |
| --- | --- | --- |
| Nothing is placed while the planner's process is still importing. | True, and open. The stand-in runs in that process and needs NumPy and Numba too, which a replica does not load. That is about a second as a rule, and a process that hangs there is replaced after 180 s. | `test_a_job_is_placed_even_while_the_planner_s_process_is_importing` in `tests/scheduler/planning/test_loading.py` is expected to fail. |
| Jobs that the stand-in started get no turns if the leader changes. | A bug, mended. | [Its page](bugs/no-turns-after-a-change-of-leader.md) |
| A job's spare slots never go down after a repair. | A bug, mended. | [Its page](bugs/spare-slots-outlast-the-repair.md) |
| uvloop logs a traceback for a closed connection. | True, and harmless. It is no longer logged. | [Its page](bugs/traceback-for-a-call-given-up.md) |

## Do the random streams find the queue's bugs?

Each bug is put back by a patch, in the slow tests named `test_a_bug_that_is_put_back_is_caught`. Those of
`tests/scheduler/queueing/test_every_feature.py` covered five: the deadlock between pools, the job that excludes most servers, the
stand-in, the maximum wait and `why`. Those streams had no check on rooms and lost no links, so they could not find the others.
`test_stops_and_damage.py` beside it adds the slow save, the moved job, racks with no common spine and shrunken servers.

The moved job is the hardest to meet. Streams that use every feature alike missed it in 60 seeds, and one that is made
for moves finds it in 4 of 120. The check on rooms has one excuse that was not foreseen: a job that has become first
since the stops may take the room, because its latest start goes before all else. The job that was moved then waits.
