# A shorter time limit put off a latest start

**How it showed.** The simulation of sweeps, on a stream that starts in two phases had shifted, saw a promise move by 0.8 s with no extension to explain it.

**The cause.** Any change of a running job's limit made the planner work out its promises again. Another job had launched late, which alone moves no promise, and that delay was then counted.

**The fix.** Only a longer limit reopens a promise.

**The test.** `tests/scheduler/queueing/test_waits_beside_room.py`.
