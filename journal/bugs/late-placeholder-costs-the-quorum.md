# A late undoing of a join can cost the quorum (open)

It was found in the model. A request to add a placeholder arrives after its replica has joined after all. Three
replicas then have four voters, of which one never runs. If a replica is down at that moment, or stops in the half
second before the spare is cleared up, the store has no quorum. It waits for that replica or for a `vouch`, and
loses nothing.

etcd adds a voter whenever the request arrives, and cannot make that depend on anything.

[The cure for a late learner](late-learner-costs-a-voter.md) does not carry over: a learner does no harm until
somebody acts on it, but a voter counts at once, and removing it needs the quorum that it has just cost. etcd does
refuse an address that is listed already. But the placeholder must be added while its learner is listed, and refused
once that is promoted, which leaves its address as it was. And undoing with no placeholder
[puts writes on too few disks](../undoing-a-join.md).

An independent tester weighed two more. etcd's `strict-reconfig-check` refuses a new voter while another is down, but
so is the voter of every replica that needs to undo a join. And a learner could list its placeholder's address before it
is promoted, so that etcd refuses the late request. But if it died between the two steps it could not be undone, and
the address would be free again after its next join. None of these was built.

`tests/store/test_late_requests.py`: `test_a_late_placeholder_costs_no_quorum` is expected to fail.
