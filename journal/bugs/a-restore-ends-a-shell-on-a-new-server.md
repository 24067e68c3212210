# A restore ended a shell on a server that the backup lacked

The journal admitted it, and an independent test showed it. A step's client was told that there was no such job once the backup's own
servers had reported. It now waits for the same servers as a release does.

That alone failed, since the unlisted agent had not called yet. So, like a release, it also waits until agents have had time to call.

`tests/scheduler/core/test_unsettled_restores.py`.
