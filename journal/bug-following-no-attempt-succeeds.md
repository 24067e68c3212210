# Following an attempt that never came says nothing

**How it showed.** `hocket logs --follow --attempt 3` of a job that had ended at its first printed nothing, and exited with 0. Without
`--follow` it is refused. An independent tester of the clients found it.

**The cause.** `follow_log` waits for a later attempt until the job has ended, and then returns without having asked for any log.

**Open.** It should raise the same refusal if the attempt that was asked for never came, which is a few lines. It was found after the code was frozen for the release.

**The test.** `tests/cli/test_logs.py`: `test_following_an_attempt_that_never_came_is_refused` is expected to fail.
