# A new count took a reservation out of its pod

**How it showed.** From reading, in an independent test of the operator's tools. After `reservation change --count`, a pod's entry could grow beyond the pod.

**The cause.** Only an entry that was made with a count had kept its bound.

**The fix.** The pod's servers become the bound. For named servers a count still replaces the names, or such an entry could never grow.

**The test.** `tests/scheduler/core/test_calendar_servers.py`.
