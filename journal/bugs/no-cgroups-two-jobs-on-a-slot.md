# Without cgroups, two jobs shared a slot

A job ran `ulimit -x unlimited` under an agent without cgroups, and its shim was killed. It was shown as failed while
it ran on, and the next job got its slots.

The tag that marks a task's processes was a soft limit, which any process can change. The agent took the absence of
the tag for proof that the task was gone.

The tag is now set in two hard limits that run in opposite directions, so a process can widen the range of tasks that
it may descend from, but never leave its own or pass for another's. The agent kills those that still name the tag in
either limit. For one that has lowered both it keeps the slots, and says which process to end. Making the agent a
subreaper would not have covered a shim that outlived its agent. The cost is that such jobs cannot raise `ulimit -x`
or `ulimit -R`, and one that runs as root cannot raise any hard limit.

`tests/agent/executor/test_without_cgroups.py`, all tests. Its last two are from a review. An agent inside such a job
could start nothing if its tags lay above the job's, and now tags by the other limit. Under an agent with a `ulimit -R` of its
own, as on many desktops, a neighbour was taken for a job's remains, and is now known by its shim.
