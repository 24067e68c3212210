# An upgrade would have failed running jobs, and hidden old logs

A review started jobs under the code of format 1, and replaced the installation, the replicas and the agents under them.
Each later `srun` of a running script or shell failed with "there is no such step". A job of several servers that was
told to save was killed unsaved, as "lost a server". Logs of jobs that had ended were said to be gone.

Shims outlive an upgrade, and three fixes had assumed new ones. A new `srun` tells the shim of its steps, which an old
shim refuses. The order to hold is a signal that kills an old shim. Old logs have no mark of their submission.

`srun` goes on if the shim takes no news. The agent sends no hold to an old shim, and reports it as held. A log with no
mark is [judged by its age](log-of-an-earlier-site.md). A job that began before the upgrade keeps the old shim's
faults until its attempt ends. A new shim at first [turned away](steps-port-flood.md) an old `srun`, which asks for no
server name. Such callers now get 50 handshakes a second, in places of their own. So a flood can still delay an old `srun`,
as it always could, but not a new one. The agent protocol is now version 2. So are the agent's folders, since the earlier release
would misread new shims, but those of version 1 are taken over.

`tests/agent/test_upgrade.py`, all tests. They imitate the earlier release; the run with its real code was made by hand.
