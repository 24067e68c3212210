# A restore ends a shell that began after the backup (open)

**How it showed.** The client of `hocket shell` exited with 255 at the restore, and its command was ended two minutes later,
though forgotten jobs are to be left to finish. An independent tester of the operator's tools found it.

**The cause.** A replica passes a step's requests on only for a job that the log has. The shim then takes its client for gone.

**The fix.** None was built. The request would have to name the server and the job's key, which only the forgotten entries had, so
the API would change. And a forgotten job's owner could then be checked only by its shim.

**The test.** `tests/scheduler/core/test_restores.py`: `test_the_shell_of_a_forgotten_job_can_still_be_reached`, which is expected
to fail.
