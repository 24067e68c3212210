# An array of CPU jobs silenced its server for good

**How it showed.** An independent test of the servers submitted 128 of them, with an environment of 80 KB.

**The cause.** Every order to a server had every job's whole spec, here 10 MB. The replica took an agent with 4 MB unsent for one that does
not read, and hung up, so the order never arrived and never shrank.

**The fix.** A spec of over 4 KB goes once on each connection, in its own frame, and an array's elements share it. A reader may be behind by
as much as a server's specs can take, while it makes progress.

**What was tried or ruled out.** Judging by progress alone let the array run, but sent the 10 MB again at each change on the server.

**The test.** `tests/scheduler/test_bulky_messages.py`.
