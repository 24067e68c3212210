# Two minutes of silence ended a batch job

**How it showed.** A pause or a cut of two minutes between `srun` and a step ended a job whose trainers were sound. A review of the manual found it.

**The cause.** Each side took the other's silence for its death.

**The fix.** `srun` waits for a step that has started, until the job is ended or the server fenced. A shim blames the client only while the job's first server answers, and not for its own pauses. A step's start still gives up after two minutes, since a blocked port must not hang a job. So does the shim of a step whose `srun` runs on a third server.

**The test.** `test_a_step_outlasts_a_long_pause_of_either_server` in `tests/end_to_end/test_ending_steps.py`.
