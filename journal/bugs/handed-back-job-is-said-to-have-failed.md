# `hocket why` says "failed" of a released job that was only handed back (open)

**How it shows.** A CPU job was released after a restore, and its server had no memory for it. It never began, but `why` said that it had
failed. It later ran and succeeded. An independent test of the running system found it.

**The cause.** The sentence goes by the number of earlier runs. After a release nobody knows that, so it counts as one.

**No fix was tried.**

**The test.** `test_a_released_one_that_is_handed_back_is_not_said_to_have_failed` in `tests/scheduler/core/test_crowding.py`.
