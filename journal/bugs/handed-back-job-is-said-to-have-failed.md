# `hocket why` said "failed" of a job that was only handed back, or requeued

**How it showed.** A CPU job was released after a restore, and its server had no memory for it. It never began, but `why` said that it had
failed. An independent test of the running system found it. A script that a person had requeued got the same words.

**The cause.** The sentence went by the number of earlier runs. After a release nobody knows that, so it counted as one.

**The fix.** It goes by the cause of the last attempt's end.

**The tests.** `test_a_released_one_that_is_handed_back_is_not_said_to_have_failed` in `tests/scheduler/core/test_crowding.py`, and
`test_a_script_that_was_requeued_is_not_said_to_have_failed` in `test_true_answers.py` beside it.
