# A fence was accepted while the agent answered

An agent was restarted with another data folder while its job ran, so it connected but could not register. Two of
three replicas accepted `hocket fence`, and the job restarted beside itself.

A replica asked for the agent only through the replica that the log named, and the log names none for an agent that
has not registered.

A fence now asks through every replica. A replica that hears such an agent also says so in the log after each ping,
which begins the server's silence anew, so a replica that cannot reach that one refuses too. That costs a small
command every 2 s while it lasts, and a fence of a dead server now always waits half a second for an answer.

`tests/scheduler/agents/test_fences.py`: `test_every_replica_is_asked_for_an_agent_that_cannot_register` and
`test_a_silence_begins_anew_while_such_an_agent_is_heard`.
