# A finished job's last copy was cut short

**Found by** an independent test of stops. It showed in three ways.

| how | cause | fix |
| --- | --- | --- |
| A script's other servers had only the grace. | They learnt of its end from the scheduler's order to stop. | The shims spread that it has finished, copy together, and leave only when all have. |
| Near its time limit it had only the grace. | The cap was the limit plus the grace. | It has the whole save limit. |
| `--restart-if-hung` killed it. | Nothing said that it was saving. | The shim says so while the command runs. |

**Cost.** The planner and the validator now count the save limit after the time limit of every job with `--after-save`, so such a job fits fewer gaps.

**Tests.** `test_every_server_of_a_finished_script_has_its_save_limit`, `test_a_job_that_has_finished_has_its_save_limit_past_its_time_limit`, `test_the_last_copy_counts_as_a_save_and_so_is_no_hang` and `test_backfill_counts_the_time_that_a_job_has_after_its_limit`.
