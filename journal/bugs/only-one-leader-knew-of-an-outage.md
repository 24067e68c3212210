# Only one leader knew of an outage

**How it showed.** After a blackout, the first leader crashed just after its election, and the second took all servers for alive. With one election the same happened if the new leader had stood still, and read the last entry late. The fault run met the first, and independent tests of the core and of the record forced both.

**The cause.** A leader judged an outage by when it had itself last read an entry, and kept the finding in memory until its second entry.

**The fix.** The state machine takes a gap of over 5 s between two entries for an outage: by the uptime, or at an election also by the dates. A roll call is then due until a leader has made it. A leader that is about to show such a gap appends an empty entry first, so nothing that waited goes in before the marks. The command `RollDue` and each replica's own reckoning are gone.

**The cost.** An outage takes up to two more entries. An election across clocks that are seconds apart can look like an outage, which costs one roll call. A blackout during which the date steps back is not seen, and then only the start in two phases protects new jobs.

**The tests.** `tests/scheduler/replication/test_outages.py`.
