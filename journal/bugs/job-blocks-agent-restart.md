# A job kept its agent from being restarted

A job kept many threads writing to its gate file. An agent that was killed while it waited to write a plan there could
not finish dying, and no next one could start. The server was switched off, with another user's job on it.

A write to that file waits for the kernel's lock, and cannot be killed meanwhile. The dying agent kept its own locks
until then.

The agent passes each plan through a pipe to the task's shim, and a thread there writes it. That thread holds up only
the job's own plans. A second file that the job can only read would have changed the format that gates in old images
rely on. The cost is a thread in each shim, and that a paused shim delays its job's plans. Shims have one more open
file, and the agent still writes directly for one of an earlier release.

`tests/agent/test_blocking.py`: `test_a_job_that_locks_its_gate_file_cannot_keep_the_agent_from_restarting`.
