# An attempt that never ran counted as a run

An independent tester of the fix in `nearly-full-disk-fails-gangs.md` found both, the second by reading.

| how it showed | cause | fix |
| --- | --- | --- |
| One agent was paused as a batch job was placed. The script's first run saw `SLURM_RESTART_COUNT=1`, and its output followed what an older job had left in the file. | Both went by the attempt's number. | The scheduler counts withdrawn attempts, and they are left out. |
| A gang that was withdrawn while one of its shims waited lost its place as first, and its latest start. | Those were dropped when any task started. | They are kept until all have. |

That costs nothing. `withdrawn` in `Job` and `Launch`, `Decided.counts_withdrawals` and the variable `HOCKET_EARLIER_RUNS` are new.

Tests: `test_an_attempt_that_was_withdrawn_is_no_restart` in `tests/slurm/test_scripts.py`, and in `tests/scheduler/core/test_standby.py`
`test_a_launch_says_how_many_attempts_never_ran` and `test_a_gang_that_is_withdrawn_while_a_shim_waits_keeps_its_latest_start`.
