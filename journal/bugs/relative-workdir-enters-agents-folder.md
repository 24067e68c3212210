# A relative working folder was within the agent's own

A job with the working folder `.` or `/proc/self/cwd` started in the folder where the agent had been started, and read
files there that its account could not reach by their path.

The shim stayed in the agent's folder, and the job entered its own from there. Everything else took a relative folder to
be within `/`.

The shim enters `/` first of all. A review also noted that the working folder was entered once before the site's
`--launcher`, which told a job what exists outside its sandbox. It is now entered only inside, so under a launcher a
missing folder shows as the shell's error in the log, and no longer as a failed start.

`tests/agent/test_inheritance.py`: `test_no_job_starts_in_the_agent_s_own_folder` and
`test_the_working_folder_is_entered_only_inside_the_launcher`.
