# Two sets of CPU parts each kept half a pool

An independent test of the queue found it. Each CPU part was a group. With room for one, the planner placed each in turn, took that for two busy queues, and kept a server. The common order of groups prevents a deadlock only if they want different servers.

A pool's CPU parts are now one request, which is placed whole or not at all. Parts with the least choice of servers go first. The servers that are kept for it are the fewest that hold its parts, and other jobs may backfill there. The cost is up to two searches for each part at each try.

`tests/scheduler/queueing/test_sets_decided_whole.py`: `test_two_sets_of_cpu_parts_take_their_pool_in_turn`.
