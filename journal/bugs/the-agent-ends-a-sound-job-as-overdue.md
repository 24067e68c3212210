# The agent ended two kinds of sound job as overdue

**Found by** an independent test of [the agent's own deadline](../the-agent-ends-what-is-overdue.md), which caused both.

| case | cause | fix |
| --- | --- | --- |
| A shim was only paused, and its job had succeeded in time. It was failed for its limit. | The shim was never woken. | It gets SIGCONT as its limit passes. |
| After a restore, an agent with an empty disk killed a job at the limit that it had before an extension. | The deadline heard only the scheduler. | A newer version of the limit from the shim voids it. |

**Tests.** `test_a_shim_that_is_only_paused_is_woken_and_tells_of_a_success` and `test_a_limit_that_its_shim_knows_to_be_void_ends_nothing`, in `tests/agent/executor/test_overdue.py`.
