# A gang that 0.2 had started waited for ever

**How it showed.** An independent test of the upgrade paused one server as the other's task finished.

**The cause.** A shim of 0.2 holds its script until it knows that each peer has agreed or finished. If it missed a farewell only the
scheduler can tell it, and 0.3 no longer did.

**The fix.** The scheduler names the finished peers again, for such attempts only. The first goes out at once and later ones with pings, as
lost peers do.

**The test.** `tests/scheduler/upgrade/test_finished_peers.py`.
