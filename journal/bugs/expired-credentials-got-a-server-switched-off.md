# Expired credentials got a server switched off

**How it showed.** The runbook admitted it: such a server's agent is turned away, so automatic fencing ended its sound jobs.

**The cause.** The handshake fails, so nothing told that silence from a death.

**The fix.** An agent says as it registers when its credentials end. From then on its server is fenced only if it is off already, or by an
operator. A revoked server is still switched off, since it may be an intruder's.

**The test.** `tests/scheduler/agents/test_expired_credentials.py`.
