# An eviction never sent a batch job its `--signal`

**Found by:** an independent test with outside tools.

**How it showed:** submitit saves on USR2 and ignores SIGTERM. Evicted, it trained through its grace, was killed, and began again from nothing.

**Cause:** The shim could not tell an eviction from a cancellation, and sent both the usual warning.

**Fix:** The launch says that it is an eviction, and the agent tells the shim by a signal that older shims ignore. Each task that catches the job's `--signal` then gets that, and the usual warning too unless it would die of that.

Sending the signal to a running job, as before its time limit, was weighed and dropped: the script could then go on and publish half a model.

The first version did more, and an independent test found five regressions in it. Running a `B:` script's trap skipped its trap on TERM, and doubled a job whose trap submits a successor. Signalling every program that catches the signal reached forked workers, and trainers that only the script was to tell. Holding TERM back for half the grace cut saves short. So `B:` is left alone, and stays open.

**Cost:** A job with `--signal` that another server ends waits up to 1 s for its own order.

**Test:** `tests/agent/shim/test_evictions.py`.
