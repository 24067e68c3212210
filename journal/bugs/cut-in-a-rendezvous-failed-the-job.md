# A cut in a rendezvous failed the job

**How it showed.** An independent test of the known issues cut a server off for 75 s, which torchrun outlasts.

**The cause.** The cut counted as waiting, and the shims met again before the launchers did.

**The fix.** In a slow rendezvous a shim asks its neighbours early. The wait begins anew when one does not answer or the server was paused,
with time for TCP to try again.

**The test.** `test_a_rendezvous_has_its_full_time_after_a_cut` in `tests/agent/test_false_alarms.py`.
