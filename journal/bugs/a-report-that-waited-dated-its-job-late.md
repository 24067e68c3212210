# A report that waited dated its job late

**How it showed.** A job that began or ended as the store lost its quorum was dated at the outage's end, 15 s late and more. One that ended during an election was 1.5 s late. Independent tests of the core and of the record found these.

**The cause.** A report says how long ago a task began or ended. Its age was fixed when it was proposed, though it then waited in the leader's inbox, or was sent again to the next leader. And a later, truer report moved a running task's start only by the uptime, and not its date.

**The fix.** A proposal has `waited_s`. The proposer and the leader each add the time for which they held it, without decoding its command. The state machine adds that to the reports in it. A start's date now moves back too, but only as far as both the dates and the uptime say, so a stepped clock moves nothing.

A stamp by the proposer's idea of the uptime was considered. That idea lags when a replica has stood still, which would date starts early and overcharge.

**The cost.** 9 bytes for each proposal, and two more copies of it. Time in a socket of a process that stands still is not counted.

**The tests.** `tests/scheduler/replication/test_waiting.py`.
