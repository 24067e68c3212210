# A requeue during a stop was dropped

A script that trains in parts called `scontrol requeue` while a stop was under way. It was shown as succeeded after one
part of three.

A requeue could not replace a stop as the cause of a job's end, and the stop's record saw only an exit code of 0.

The requeue is now the first row of [the table](../../docs/outcomes.md), and replaces the stop. One that is asked for as
part of a save still leaves the job its place in the queue. It costs nothing.

`tests/slurm/test_outcomes.py`: `test_a_script_that_requeues_itself_during_a_stop_runs_again`.

**Since then.** ee0158ea replaced the test of a real script by `test_a_script_that_requeues_itself_after_a_declined_stop_runs_again` in `tests/slurm/test_outcomes.py`.
