# A leader without the power command fenced nothing, and nobody was told

**How it showed.** While a replica without `fencing.toml` led, no dead server was switched off. `hocket servers` gave no reason, or said that it would be,
and `hocket doctor` found nothing. An independent tester of the operator's tools suspected it from the code.

**The cause.** [The replicas compared their files](replica-without-a-power-command.md) only for an operator's fence.

**The fix.** `hocket servers` says that the leader has no such file, and `hocket doctor` names each replica that lacks what another has
(`ReplicaView.lacks_power_command`, which is new). Such a leader still cannot switch anything off.

**The tests.** `test_a_silent_server_is_not_said_to_be_switched_off_by_a_leader_that_cannot` in `tests/scheduler/agents/test_fences.py`, and
`test_a_leader_that_lacks_the_others_power_command_is_named` in `tests/cli/test_doctor.py`.

**No bug.** That tester also had a refused fence end as "not known whether this took effect", at a load near 200. In the same scene at a load of 120, five of five
were plainly refused, within 0.9 s. The client says "not known" only after a try that was not answered in its 2.5 s. That try may yet fence the server, if it is switched
off meanwhile, so the answer is true. It includes the refusal's words.
