# Three faults of the fixes that let traps run whole

An independent test of [those fixes](requeue-cuts-its-own-trap.md) found them.

| how it showed | cause | fix |
| --- | --- | --- |
| A trap ran past a failed check, and moved half a save over the checkpoint. | The prelude turned `set -e` off in a trap that had begun. | It stays on. Only `kill` is forgiven. |
| A cancelled job submitted its successor. | Its trap was waiting for the trainer, and went on. | Any forced end but its own requeue ends such a trap, unless it ignores the signal. A stop is declined, so a check that awaits the next attempt no longer gets its scene. |
| A trap lost half of its grace. | A frozen background job kept its `flock`. | A job that holds a lock is ended first. |

A trap that is busy with another command at a cancellation still runs to its end, since that may be a copy. The shim leaves a file, and the client then refuses
its submissions (`tests/slurm/test_chains.py`). Refusing all of a cancelled job's would also have hit the traps on TERM and EXIT, which may submit under Slurm.
A variable served first, but a program that the trap had already started lacked it.

A trap that polled for a frozen job's end also lost half of its grace. Such jobs are now ended at its third `sleep` (`tests/agent/shim/test_traps_as_in_bash.py`).

Tests, in `tests/agent/shim/test_whole_traps.py`: `test_a_trap_that_has_begun_keeps_its_set_e`,
`test_but_a_cancellation_ends_one_that_has_not_shielded_itself` and `test_no_frozen_job_keeps_a_lock_from_a_trap`.
