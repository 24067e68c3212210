# Two minutes of silence ended a batch job

**How it showed.** A pause or a cut of two minutes between `srun` and a step ended a job whose trainers were sound. A review of the manual found it.

**The cause.** Each side took the other's silence for its death.

**The fix.** `srun` waits for a step, also as it starts, until the job is ended or the server fenced. A shim blames the client only while that client's own server answers, and not for its own pauses.

At first a start still gave up, so that a blocked port would hang no job. But nothing tells that from a cut of the jobs' network. So `srun` says every two minutes whom it awaits, and gives up then only if it has been told to end.

**The tests.** `test_a_step_outlasts_a_long_pause_of_either_server` and the two after it, in `tests/end_to_end/test_ending_steps.py`.
