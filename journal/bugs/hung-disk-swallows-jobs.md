# A hung disk swallowed jobs

A server's data disk stopped answering. The server stayed `up`, a job placed there was `starting` for ever, and once
cancelled it was `stopping` for ever.

Neither the test of the disk nor the preparation of a start had a time limit, and the agent did nothing about a task
that was still starting.

Such calls now run in threads of their own, and a disk that has left one unanswered for 30 s makes the server
`unready`. A start can be called off until its shim is made, so the job is withdrawn or cancelled as usual. A new
agent waits only 5 s for its disk if every task since the boot has a live shim. Otherwise it still waits, since only
the disk may know how a job ended. A disk that is merely that slow now keeps jobs away too.

`tests/agent/executor/test_broken_disks.py`, both tests.
