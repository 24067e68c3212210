# A job left `MASTER_PORT` unusable for the next

A job listened on its own port, closed a connection there and ended. For a minute the next job on that slot failed with
"Address already in use".

The kernel keeps a closed connection for that long, and with it the port, unless its socket had `SO_REUSEADDR`.

An agent that [guards the ports](neighbour-takes-master-port.md) tries the port before it starts a job's first task.
If that is taken, it has `ss` destroy the closed connections there. That costs two trial binds at each start. It needs
`ss`, and Linux 6.5 with `CONFIG_INET_DIAG_DESTROY`. Elsewhere the bug remains: to wait for the port instead would let
one job idle a server for a minute.

`tests/agent/test_inheritance.py`: `test_no_job_can_leave_its_port_unusable_for_the_next`.
