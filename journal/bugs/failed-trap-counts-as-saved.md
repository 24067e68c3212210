# A stop hid that its trap had failed to keep the checkpoint

Independent tests of stops and of the clients found these.

| how it showed | cause | fix |
| --- | --- | --- |
| A trap's copy failed half way, and the stop was `saved`. | Its exit code was ignored. | It is `unconfirmed` if the checkpoint had not changed before the traps. Any bad code would also have hit the many traps that tidy up and `exit 1`. |
| A copy that a trap left with `&` was killed, and the stop was `saved`. | Only the shell was awaited. | If the checkpoint was left to traps, their jobs have the save limit too. |
| A trap's `srun cp` was refused. The stop was `saved`, or `unstarted`, after which the planner would stop the job again. | The refusal passed for that of the job's work. | It is `unconfirmed` or `failed`, and the history says why. |

A trap that goes on after its own error stays unseen, as it would at the job's normal end. Letting `srun` run would keep every shim until the first server's traps had ended.

Tests: `test_a_save_is_doubted_if_the_trap_that_made_it_failed` in `tests/agent/shim/test_traps_as_in_bash.py`, and
`test_a_stop_shows_that_a_trap_s_srun_was_refused` in `tests/end_to_end/test_ending_steps.py`.
