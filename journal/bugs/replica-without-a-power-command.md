# A replica without the power command fenced a server that was on

**How it showed.** A replica was replaced by the runbook, and so had no `fencing.toml`. It took an operator's wrong fence, which the others refused, and two
attempts ran at once. An independent tester of the operator's tools found it.

**The cause.** No page said to keep that file where credentials are issued, and nothing compared the replicas.

**The fix.** The pages say so. Replicas tell each other whether they have a power command (`Greeting.switches_off`, which is new), and one without it
refuses a fence while it hears one that has it.

**What it cost.** While the file is being added or taken away, one replica at a time, a fence may be refused.

**The test.** `test_a_replica_that_lacks_the_others_power_command_fences_nothing` in `tests/scheduler/agents/test_fences.py`.

**Also.** `hocket doctor` found nothing wrong with a `revoked.toml` that could not be read. Now it does, if its own account cannot read it:
`tests/cli/test_doctor_revocations.py`.
