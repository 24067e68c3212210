# A restore ended a shell that began after the backup

**How it showed.** The client of `hocket shell` exited with 255 at the restore, and its command was ended two minutes later,
though forgotten jobs are to be left to finish. An independent tester of the operator's tools found it.

**The cause.** A replica passes a step's requests on only for a job that the log has. The shim then takes its client for gone.

**The fix.** We had thought that the request must name the server and the job's key, which would change the API. But a registering agent already
reports each job's user and first server, for quotas and ports. So a replica sends the request there with no key, the agent adds the key, and the shim checks the
user as ever. While a server has yet to report, the answer is `unavailable`, which the client waits out.

**What is left.** A shell on a server that the backup lacks still ends. So did a `hocket exec` on another of the job's servers, until agents reported their node ranks too.

**The tests.** `test_the_shell_of_a_forgotten_job_can_still_be_reached` in `tests/scheduler/core/test_restores.py`, and `tests/end_to_end/test_forgotten_shell.py`.

**Since then.** The second test is `test_a_shell_that_began_after_the_backup_outlives_the_restore` in `tests/end_to_end/test_maintenance.py`.
The shell on a server that the backup lacks [is mended too](a-restore-ends-a-shell-on-a-new-server.md).
