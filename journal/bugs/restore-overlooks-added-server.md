# A release ran a job beside itself, on a server that the backup lacked

A job started on a server that was added after the backup. After the restore it could be released, though that
server's agent kept calling, and it then ran twice.

An agent with an unknown number was turned away without a trace, and a release asked only the servers in the
state.

After a restore such an agent is noted in the log, by the new command `Unlisted`. It counts as a server that
has not reported, until it is added again and reports or is fenced. Operators' releases also wait for the
first 6 s after a restore, so that agents have had time to call.

`tests/scheduler/core/test_restores.py::test_nothing_is_released_while_an_agent_calls_that_the_backup_lacks`,
and `tests/scheduler/test_restored_replicas.py::test_an_agent_that_the_backup_lacks_holds_back_a_release`.
