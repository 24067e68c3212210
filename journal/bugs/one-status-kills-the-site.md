# One number from one server killed the site

A server registered with 5e-324 GiB of memory. The next submission with `--memory` was committed, and then
killed every replica that applied it, again at each restart. A follower that got the entry from the leader
swallowed the error, and went on from half an entry.

`ServerSize.slots_for` divided by that amount, and rounded infinity up. A pool's declared memory could do the
same. Nothing said what a replica does when applying an entry raises.

The quotient is capped at one slot more than a server has, so every amount gives an answer. If applying raises
all the same, the replica halts: it applies nothing more, drops its agents, and answers every request with the
entry and the error. Its process and its member of the store stay up, so that a backup or a restore can be
made. A halted replica serves nothing until an operator acts.

`tests/scheduler/core/test_bounded_work.py::test_no_size_of_a_server_or_a_pool_makes_a_submission_raise`, and
`tests/scheduler/test_halting.py::test_no_replica_carries_on_with_half_an_entry`.
