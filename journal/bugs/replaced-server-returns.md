# A replaced server's old machine made a job run twice

**How it showed.** A dead server was fenced and replaced. When the old machine booted again, the job on its successor was declared
lost, and its restart ran beside it. An independent tester of the operator's tools found it.

**The cause.** Any agent with a server's number could register, and its empty list was taken as proof that the tasks were gone.

**The fix.** The log keeps the date of the credentials with which a server registered (`issued_ms` in `Reported` and `Server`,
which is new), and older ones are turned away. So is an agent at another address, with another launch table, that lacks the
server's tasks. That costs availability: a server that comes back with older credentials needs new ones, and one that reboots into
another address while it has jobs needs a fence. Two machines with the same credentials and the same address still cannot be told
from one that has rebooted.

**The test.** `tests/scheduler/core/test_rivals.py`.
