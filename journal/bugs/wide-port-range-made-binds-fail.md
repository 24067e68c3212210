# A widened range of ports made binds fail at random

An independent test of servers found it. With `ip_local_port_range` from 10000 up, one in 200 of a job's binds to port 0 failed with EPERM. Every rank makes several.

**The cause.** The guard judges after the bind, and the kernel had chosen a port of another slot.

**What was considered.** A guard that judges only named ports would let the kernel, or a neighbour who binds often enough, take a job's `MASTER_PORT`.

**The fix.** Before each guarded task, the agent adds to `ip_local_reserved_ports` those of its ports that the range has. With the usual range it writes nothing. If it may not write, its log names the ports.

**The test.** `tests/agent/executor/test_reserved_ports.py`.
