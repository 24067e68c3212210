# Two `Stops` in one process hid each other

**How it showed.** An independent test of stops saw it by reading. If the older of two parked, the shim never learned of that, and the job stood
still for its save limit. If the newer parked, the stop counted as saved without what the older saves. The older's objection was lost, and
outside Hocket so was its SIGTERM.

**The cause.** Each has a connection, and a shim keeps one registration for a process. Each also replaced the other's handler.

**The fix.** A `Stops` speaks on the connections of all that are open in its process, with the objection of any, and a signal reaches all. So it
holds under shims of earlier releases too. If another has been used since this one first was, the stop is declined with that cause: only one
`save` has run. Letting the shim take either's answer would have shown that as saved.

At first that held at a forced end too, and an independent test showed a job with one whole `save` failing at its time limit. There the newest's save
now counts, as before, with a line in the log. That was wrong if they save different things. So one whose `save` is not the other's now saves and
returns, and the other saves in its turn and parks. Calling the other's last `save` was rejected, since it may hold an old step's number.

An independent test then failed a job whose next step outlasted the save limit. So it goes on only if its longest step and its save fit three times.

**Still open.** If they do not, or the newer is called again before the older, it parks and counts as saved. Waiting on could outlast the limit, and fail a job whose save was whole.

**The cost.** A script that uses two in turn, with the same `save`, now declines until it uses one. Threads that agree by `any_of` are left as they were.

**The test.** `tests/gate/test_several_stops.py`.
