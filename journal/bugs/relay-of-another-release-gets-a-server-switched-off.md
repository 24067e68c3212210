# An upgrade switched off a sound server behind an old relay

**How it showed.** With `silent_s = 12`, a new agent waited 15 s at a relay of 0.4. Its server was switched off, and its job failed. An independent test of the operator's tools found it.

**The cause.** A relay with no home hangs up, which an agent takes for a busy one. By reading, an old relay also keeps old agents for good, so that no replica hears them.

**The fix.** No server is switched off while its relay calls from another release, and the wait is at least 30 s around the time when a relay lacks a home. A dead server there waits that much longer. Having agents knock at a replica was rejected, since a whole site's would do so when its relays restart.

**The test.** `tests/relay/test_hidden_servers.py`.
