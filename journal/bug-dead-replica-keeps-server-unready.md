# A dead replica kept a server unready

A replica switched a server off, and went down within the next minute. The repaired server took no jobs until that
replica was back.

Only the replica that opened a power order may close it, and it always waited `timeout_s` after its command.

It now closes the order as soon as the command has worked, unless an earlier command of its own may still act. What is
left is a replica that goes down while the command runs, or just after one has failed. The others cannot tell it from
one that is paused and will still run the command, so they cannot close its order without risking a new job. That
costs only the use of one server, until the replica is started or replaced.

`tests/scheduler/agents/test_fences.py`:
`test_a_power_order_ends_with_its_command_unless_an_earlier_one_may_still_act`. What is left is open:
`test_a_repaired_server_takes_jobs_though_the_replica_that_switched_it_off_is_dead` is expected to fail.
