# A gang that started while the key was rotated got two secrets for its steps

**How it showed.** `srun` ran on some servers and waited for the others for good, with no message. An independent test of the operator's tools found it.

**The cause.** Each replica derived the secret from its own present key.

**The fix.** An attempt names the leader's key as it is placed, and every replica derives the secret from that one. A replica that lacks the leader's present key takes no agents, as was already so for a key that sealed an environment.

**Its cost.** If a rotated replica comes to lead, those that are not yet restarted give up their agents until they are.

**The test.** `tests/scheduler/test_step_secrets.py`.
