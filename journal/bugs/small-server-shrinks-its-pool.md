# One small server had `--memory` refused for its whole pool

A review noted that a server which reports 0.001 GiB has every job with `--memory` refused, on any server of
its pool. A test showed it.

A job is admitted by the smallest server of its pool, since the planner counts only slots.

A server with under a 32nd of the pool's median cores or memory is left out of that, and is `unready`. The
line was first drawn at a quarter, and a review found that a pool which really mixes such sizes lost its small
servers. One that is small but above the line still sets the pool's size, until it is drained. In a pool of two,
neither can be told to be the odd one, and the smaller still counts.

`tests/scheduler/core/test_resources.py::test_a_server_far_smaller_than_most_is_unready_and_does_not_shrink_its_pool`,
and `test_a_pool_that_mixes_real_sizes_keeps_its_small_servers`.
