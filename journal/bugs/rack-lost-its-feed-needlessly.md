# A rack lost its feed needlessly

**How it showed.** In an independent test of the leads, an agent's call got half through between two failures of its switch.

**The cause.** The sentence about why a server stays on was taken as a failure of its power command.

**The fix.** That failure has a field of its own, which names the silence.

**The test.** `test_an_agent_s_call_is_no_failure_of_its_power_command` in `tests/scheduler/agents/test_needless_fences.py`.
