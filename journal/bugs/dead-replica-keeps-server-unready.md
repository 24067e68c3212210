# A dead replica kept a server unready

A replica switched a server off, and went down within the next minute. The repaired server took no jobs until that
replica was back.

Only the replica that opened a power order may close it, and it always waited `timeout_s` after its command.

It now closes the order as soon as the command has worked, unless an earlier command of its own may still act. That leaves
a replica that goes down while the command runs, or just after one has failed. The others cannot tell it from one whose
machine is suspended, which will still run the command, and a power switch checks no epoch. So no timer may close its
order. An operator can tell, and says so with `hocket server reclaim`. That is refused while the replica is heard or its
ports take connections, as a paused process's do. (At first only its port for peers was tried. On real processes the
others' calls filled that one's queue at one a second, so a replica paused for over an hour passed for dead.) The leader then waits `timeout_s`, for a command that outlived its replica, and
closes the order. The cost is a new route and a new command in the log. A false word can cost a new job, as a false fence can.

`tests/scheduler/agents/test_fences.py`:
`test_a_power_order_ends_with_its_command_unless_an_earlier_one_may_still_act`,
`test_a_repaired_server_takes_jobs_though_the_replica_that_switched_it_off_is_dead` and
`test_a_server_is_not_reclaimed_from_a_replica_that_shows_any_life`.
