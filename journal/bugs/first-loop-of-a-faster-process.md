# A server's first loop could be that of its fastest process

Found by reading a test for chance failures. An agent reports each loop as its slowest process made it, and so waits until all have recorded it.
But it left out each process's loop 0, and so knew of a process only from its loop 1. If it read the gate's file between two processes' records of
that loop, it reported the faster one's.

A process now counts from its first record. `tests/agent/telemetry/test_loops.py` shows it.
