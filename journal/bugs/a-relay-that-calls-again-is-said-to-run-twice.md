# A relay that called again was said to run twice

**Found by** an independent test at 100,000 servers. After a storm, replicas logged "Relay N has called twice" for every relay.

**Cause.** A relay gives up on a busy replica after 3 s, and calls again. The replica may take up the second call before it reads the end of the first.

**Fix.** A relay's hail names its process. A replica warns only when a process that was replaced comes back, as two that share a number soon do.

**Test.** `test_a_relay_is_named_if_it_runs_twice_and_not_if_it_calls_or_starts_again`.
