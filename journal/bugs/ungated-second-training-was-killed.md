# A training was killed as hung because an earlier one had used the gate

**How it showed.** An independent test of the servers ran two trainings in one job, the second with no gate.

**The cause.** The first one's loops stay in the gate's file, so nothing else was looked at again.

**The fix.** When a gate stands still, the agent looks whether any process still has it open. If none has, it goes by the traffic or, within
one server, by processor time.

**What was tried or ruled out.** Counting rhythmic traffic beside the gate failed, since the rhythm of a gated job is not sampled. Counting
any traffic would hide true hangs where a whole interface is measured. Not watching a job of one server any more missed a script that is
stuck after its trainer.

**The test.** `test_a_second_training_may_do_without_the_gate` in `tests/agent/test_false_alarms.py`.
