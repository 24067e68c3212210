# Checkers excused more than the promises do

An independent reading of the tests found it. A cut excused an extra attempt even if it had ended while the job was queued. It now counts
only from when an agent first heard of the attempt. A paused shim excused an old plan for every job of its server, and now only for its own.
Fencing without feeds was no longer run, and has a cluster of its own again.

Any failed job with no limit that kept its servers excused a missing latest start. It now counts only as if it ran on those, and on the next that come free for any that it lost.
The check of usage left out CPU jobs, and every process that met an outage. It now leaves one out only if its own server or a clock had a fault too.

An array's release still excuses its elements after a restore. That is right now that the array shows the restore's hold.

`.ci/run` fails on a skip that is not listed, and every expected failure is strict.

`tests/faults/test_checkers.py` has a history for each of the two checkers.
