# A flood lost a quarter of its rate

Found by the first checks of this release: 2,007 acknowledgements a second at 12,000 servers, against 2,644 for f0e1db66. **It is not shown to be mended.**

No single cause was found, and the machine was too noisy for a bisection: the same commit gave 3,651 and 4,299 a second on a site with no agents. Two causes are known.

- **A submission cost about 8% more of the thread,** spread over reading it back, wrapping it and new checks.
- **A committed submission waited for its user's credit again,** and kept its place meanwhile. Undoing only that gave 3,343 against 2,890, and 3,749 against 3,554.

Beyond a site's capacity, any loss grows. Clients time out and connect anew, and the benchmark's one process of users is then saturated too.

A small submission now waits only before it begins. Requests also set fewer timers and make fewer copies. Users choose their replicas by name in the benchmark.

| | f0e1db66 | now |
| --- | --- | --- |
| µs a submission, with one replica and made-up sockets; the best of ten, twice | 299, 295 | 280, 272 |
| µs of the leader, side by side at 1,500 a second, with no agents | 451 | 455 |
| a second, side by side at 4,500 offered on crowded cores, with no agents | 1,390, 1,708 | 1,441, 1,599 |
| a second, at 3,500 offered with 12,000 agents | 2,703 | **2,095** |

The last pair ran one after the other. The new code had a profiler attached, and the machine's load was twice as high, so it shows little. `bench/run scale --parts acks` must be run again on a quiet machine.
In that profile, snapshots, digests and checks of indexes took 14% of the leader. They now keep their pace in a flood, which may be part of the loss. Their slices were bounded afterwards.

`test_a_submission_that_is_in_the_log_is_answered_though_its_user_is_over_the_limit` in `tests/scheduler/api/test_shares.py`.
