# A confirmed extension never reached its job

**How it showed.** The agent had just paused, so the answer had no caveat. The job was killed at its old limit, and failed with
restarts left. An independent test of the running system found it.

**The cause.** The answer rested on the log alone, and any exit at a limit was believed.

**The fix.** Each shim reports the version that it has taken. The answer waits up to 3 s for that, and names the servers that lack
it. An exit says at which limit it came, and after an old one the job runs again for free if it may run twice at all. Each change
of a limit now costs a report from each server.

**The test.** `test_a_job_that_missed_its_extension_runs_again_if_it_may` and
`test_the_answer_names_a_server_that_has_not_taken_the_limit` in `tests/scheduler/core/test_extensions.py`.
`tests/end_to_end/test_extensions.py` asks a real replica.
