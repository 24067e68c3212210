# Leads on one user or server against the rest

Reviews left these suspicions without a reproduction. Each was tried, or traced to the test that settles it.

| lead | verdict | evidence |
| --- | --- | --- |
| A failed save unpacks every queued job in one entry | mended | [its page](bugs/failed-save-reads-the-whole-queue.md); `test_a_failed_save_reads_few_of_a_long_queue_and_the_rest_as_they_start` |
| The look at a checkpoint runs outside `--launcher` | mended | [its page](bugs/checkpoint-scan.md); `test_the_checkpoint_is_looked_at_through_the_launcher_however_slow_that_is` |
| So does the first `chdir` | mended | [its page](bugs/relative-workdir-enters-agents-folder.md); `test_the_working_folder_is_entered_only_inside_the_launcher` |
| A server with little memory has `--memory` refused for its pool | mended below a 32nd of the pool's median; above that the smallest still counts until it is drained | [its page](bugs/small-server-shrinks-its-pool.md); `test_a_server_far_smaller_than_most_is_unready_and_does_not_shrink_its_pool` |
| Two answers took 7.8 and 10.1 s | the deadline now begins in the proxy; a replica that gets no processor cannot answer | [its page](bugs/deadline-began-after-the-stall.md); `test_a_requests_time_runs_from_its_arrival_at_the_proxy` |
| Four users together fill a replica's thread | mended | [its page](bugs/users-flood-together.md); `test_all_who_flood_together_leave_the_log_its_part_of_the_thread` |
| Strangers make `/healthz` answer 429 | mended | [its page](bugs/strangers-fail-a-probe.md); `test_probes_wait_only_for_each_other_and_are_then_answered` |
| Waiting jobs keep their matrices | mended | [its page](bugs/heavy-declarations-hang-planner.md); `test_waiting_jobs_do_not_keep_their_matrices` |
| One placement can take 3.5 s | slow, but no bug: that is [one job of 4,093 servers](reviews.md), in the planner's own process, which has 20 s. We did not time it again | a round's starts are bounded, in `tests/planner/test_effort.py` |
| `ca.pem` can sign for any web site | mended | [its page](bugs/site-authority-signs-for-any-web-site.md); `test_a_browser_takes_the_site_s_word_for_its_replicas_alone` |
| A shim's work is outside its job's limits | mended for time; its memory is bounded, and stays outside | [its page](bugs/shim-works-outside-limits.md); `test_a_job_cannot_keep_its_shim_busy_on_its_neighbours_cores` |
| Not so where jobs may have a real-time priority, or run as root | true, and open: on the job's cores such a job could starve its shim, and so put off its time limit | `test_a_real_time_job_cannot_keep_its_shim_busy_on_its_neighbours_cores` is expected to fail |
| Agents with other `--runtime` folders miss each other's jobs | mended, while the job's shim lives | [its page](bugs/other-runtime-folder-hides-jobs.md); `test_an_agent_with_another_data_folder_waits_for_the_jobs_of_the_last` |
| A dead replica keeps a server `unready` | mended, on an operator's word | [its page](bugs/dead-replica-keeps-server-unready.md); `test_a_repaired_server_takes_jobs_though_the_replica_that_switched_it_off_is_dead` |

**Do the fuzzers find the overflows?** We took each fix out of a copy. Without the cap in `ServerSize.slots_for`,
`tests/scheduler/test_extremes.py` fails for seed 0 if only an agent may name a tiny memory, and for seeds 0 and 4 if only
the API may. With the rate rounded to an integer again, `test_any_traffic_can_be_reported` in
`tests/agent/test_gate_fuzz.py` fails.
