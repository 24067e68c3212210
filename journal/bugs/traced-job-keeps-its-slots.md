# A debugger kept a dead job's slots

A small job attached to a large one as a debugger does, and then did nothing. The large one was killed at its time
limit, but kept its slots for as long as the small one lived, even once an operator had cancelled it.

The kernel hands a traced zombie to its parent only after the tracer has waited for it, and the shim waited until it had
no child at all. A tracer can also stop a killed process just before it frees its memory and files.

A job is now gone once its cgroup is empty and every thread of every child of the shim is a zombie. Their exit codes are
read from `/proc`. A tracer that keeps a killed process stopped for 2 s is killed, unless it is root's and the job is
not. So a debugger that is left attached in that way may cost its owner the job that it runs in.

`tests/agent/test_tracing.py`: `test_a_tracer_in_another_job_cannot_keep_a_job_s_slots`, for both kinds of tracer, with
and without cgroups.
