# A pause used up a job's save limit

**How it showed.** A server was paused during the save at a time limit. Its trainer was killed as it woke, and the job failed for good. An independent test of earlier leads found it.

**The cause.** The shim counted the pause against its deadline.

**The fix.** A gap of over 3 s between the shim's looks at its clock puts the deadline off. If another server ran out of time meanwhile, the scheduler counts the stop as `lost`.

**The test.** `test_a_pause_of_its_server_takes_nothing_from_a_save` in `tests/agent/shim/test_saving.py`, and `tests/scheduler/core/test_spoilt_saves.py`.
