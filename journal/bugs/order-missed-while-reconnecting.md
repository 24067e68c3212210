# An order was never sent to an agent that was reconnecting

**How it showed.** A connection broke, and the first message of the next came a second late. A job that was cancelled in between
ran on as `stopping` for ever, and one that was placed stayed `starting`, on a server that was `up`. An independent review of the
scheduler found it.

**The cause.** [A second connection waits beside the first](old-machine-boots-first.md) until its first status, and is told of
no change meanwhile. If the first ended before that, the second took its place, and was not brought up to date.

**The fix.** It is told what it has missed, as it already was when its status came first. It cost nothing.

**The test.** `tests/scheduler/agents/test_reconnecting.py`.
