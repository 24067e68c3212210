# A task's last word kept its slots for 3 s after its grace

**How it showed.** With one of its servers off, a job with a limit of 8 s and a grace of 20 s was gone from the other only after 32 s.
An independent tester of two fixes found it: [one](closed-port-publishes-half-a-model.md) had given back most of what
[the other](gang-outlives-its-limit.md) had won.

**The cause.** Its processes had been killed in time, but the shim then called the silent server for 3 s before it recorded the exit.

**The fix.** That call ends with the grace, though it always gets 1 s. The cost: on a starved server, a shim that has asked nothing
during the whole grace may miss the word, and then needs the scheduler's.

**The test** is in `tests/agent/shim/test_farewell.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_farewell.py`.
