# A real-time job could keep its shim busy on its neighbours' cores (partly mended)

**How it showed.** It was a known issue, with an expected failure.

**The cause.** A real-time job could starve a shim on its own cores, so such shims ran on any.

**The fix.** Where jobs may have a real-time priority, a training's shim takes the next higher one, and keeps to the job's cores. The job's processes go back to the agent's policy and priority before they run.

**The cost.** A job can have a priority of 98 at most.

**What stays.** Jobs that run as root can take any priority, and any core, so their shims still run anywhere. So do those of CPU jobs, and all if the kernel refuses a shim that priority.

**The tests.** `tests/agent/test_real_time.py`.
