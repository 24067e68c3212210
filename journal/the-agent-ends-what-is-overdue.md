# The agent ends a task that is overdue

Only a shim enforced a time limit or a cancellation, and its watchdog was a thread of the same process. Two jobs showed that this is not enough: [one held Python's lock](bugs/long-script-hung-its-shim.md), and [one kept the main thread from recording an end](bugs/after-save-hung-its-shim.md).

| option | verdict |
| --- | --- |
| A fixed deadline, which covers every sound end | A sound shim may wait for a silent server, a save and a log in turn. With the defaults that is over 20 minutes. It stays as the outer bound. |
| The grace or save limit, and a few seconds | It would kill those sound ends. |
| A heartbeat from the shim's main thread | Each of its long waits, as for a sync, would have to beat. |
| The grace or save limit, unless the shim asks for more | Chosen. The shim already keeps a deadline, and reports what is left of it. One that is silent, late, or has not begun to end its job gets nothing more. A shim of 0.5 does not say, and has time while it answers, up to the outer bound. |

The agent first kills only the processes. The shim goes 10 s after the kernel has done with them, since freeing a GPU may take long, and the shim may have a save to report.

The first try waited for the cgroup to be empty, and its test hung. A shim traces its trainers, and a killed trainer then waits for its tracer. So the agent now waits only for threads that run or are in the kernel.

## What it leaves

- A restarted agent may have missed an extension, so it enforces no limit until the scheduler has named one. For a gang it then counts from that moment, since nothing recorded when the gang began.
- A job with no limit whose shim hangs, or any whose shim hangs as it starts, keeps its slots until it is cancelled.

It costs one wake-up a second for each task, and one request a second while a task ends. The tests are in `tests/agent/executor/test_overdue.py`.
