# An eviction never sent a batch job its `--signal`

**Found by:** an independent test with outside tools.

**How it showed:** submitit saves on USR2 and ignores SIGTERM. Evicted, it trained through its grace, was killed, and began again from nothing.

**Cause:** The shim could not tell an eviction from a cancellation, and sent both the usual warning.

**Fix:** The launch says that it is an eviction, and the agent tells the shim by a signal that older shims ignore. Each program that catches the job's `--signal` then gets that, and the usual warning after half the grace. With `B:` the script runs its trap on that signal, after its programs have left.

Sending the signal to a running job, as before its time limit, was weighed and dropped: the script could then go on and publish half a model. Choosing the trap by a signal of its own, just before the one that ends the script, failed its test. Bash loses one of two signals that cut a `wait` short.

**Cost:** A program that catches that signal but saves only on SIGTERM has half the grace. A job with `--signal` that another server ends waits up to 1 s for its own order.

**Test:** `tests/agent/shim/test_evictions.py`.
