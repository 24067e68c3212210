"""Keeps what is cached about matrices within a replica's memory.

The caches count entries, but one large all-to-all weighs megabytes, and users can declare any
number of them. So the pairs in memory are counted too.
"""

from hocket.planner.traffic import belief, cuts, matrix, prior, replicas

MOST_PAIRS = 3_000_000  # that are only cached, at about 50 bytes each


def forget_matrices() -> None:
    for cache in (
        *(matrix.matrix_of, matrix.unpacked, cuts.in_rank_order, cuts.best_orders),
        *(cuts.orders_of, replicas.with_replicas),
        *(belief.shared_belief, belief.resized_belief, prior.closest_layout),
    ):
        cache.cache_clear()
