# Following an attempt that never came said nothing

**How it showed.** `hocket logs --follow --attempt 3` of a job that had ended at its first printed nothing, and exited with 0.
Without `--follow` it is refused. An independent tester of the clients found it.

**The cause.** `follow_log` waits for a later attempt until the job has ended, and then returned without having asked for any log.

**The fix.** It is refused then, if the job ran at all.

**The test.** `tests/cli/test_logs.py`: `test_following_an_attempt_that_never_came_is_refused`.
