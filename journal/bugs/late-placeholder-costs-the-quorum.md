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

Two more designs look workable on paper, and were not built either, since each risks more than this stall costs:

- Every voter and placeholder of a replica lists one fixed second address, which a learner takes before it starts. etcd would then refuse the late
  request. But that address must be dead, and etcd tries a member's addresses in turn, so every site's reconnections would meet it.
- Members that find themselves in this state halt, and go on from their own disks as if vouched for. That would trust a disk because its process
  was running, and so could lose writes where today only time is lost.

`tests/store/test_late_requests.py`: `test_a_late_placeholder_costs_no_quorum` is expected to fail.
