# A promise was made just after a longer limit had voided it

A running job's time limit was extended while a new latest start was on its way to the log. That was shown, and put off a moment later, though nothing had changed since it was made. The simulation found it.

The planner had counted on the old limit, and the validator took any standing as it came.

The ledger now notes the position of the last extension. A new latest start from a planner that had not seen that is left out, and the job stays first. The planner makes it again in its next round.

`tests/scheduler/core/test_standings.py`: `test_a_promise_that_a_longer_limit_has_overtaken_is_not_made`.
