# A job that finished at its time limit failed

A stoppable job reached its limit during its export, when nothing in it had a handler. It was never signalled, finished
with 0, and was shown as failed for not saving. An independent check met the same as a trainer exited.

The shim reported the time limit whatever followed, and the scheduler took that for a save that had failed.

The limit is now reported only if the job was signalled, failed or was refused a step. Otherwise it has succeeded. It
costs nothing.

`tests/agent/shim/test_outcome.py`: `test_a_job_that_finishes_unsignalled_after_its_limit_has_succeeded`.
