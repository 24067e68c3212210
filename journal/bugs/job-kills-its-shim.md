# A job killed its shim with one system call

A job called `ptrace(PTRACE_TRACEME)` and took a signal. Its shim died. With the agent away the job outlived its time
limit, and without cgroups it ran on beside the next job on its slots.

That call makes the shim the job's tracer, and a tracer's `waitpid` reports stops too. The shim took the stop for an
exit, and `waitstatus_to_exitcode` raised. A shim that raised left its job running.

The shim detaches from a thread that has stopped, and passes its signal on. A shim that meets any other error kills all
its descendants before it ends. Likewise an unexpected error in the agent's start of a task fails that task, and no
longer the agent. None of this costs anything.

`tests/agent/test_tracing.py`: `test_a_job_that_makes_its_shim_its_tracer_just_runs_on`,
`test_a_shim_that_fails_takes_its_job_with_it` and `test_a_start_that_meets_the_unexpected_fails_that_job_alone`.
