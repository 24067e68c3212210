# A leftover process turned a sound save into a failed job

A script started a monitor with `&`, which ignored the signal. The trainer saved, and the job was shown as killed at its save
limit, and failed.

A save counted as in time only if every process of the job had gone by the limit.

The table in `agent/shim/saving.py` gives each process one part, and only trainers and a script's traps are judged. A service
with a handler is awaited for half the time that is left, and anything else gets the job's grace. The cost: a leftover
without a part no longer gets the whole save limit.

Tests: `test_no_wrapper_goes_on_and_none_spoils_the_save` in `tests/agent/shim/test_wrappers.py`, and
`test_a_service_that_stays_does_not_spoil_the_save` there.
