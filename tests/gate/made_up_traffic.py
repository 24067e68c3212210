"""The transfers of made-up jobs. A *shape* has a pause, a key, bytes and a length for each."""

import random

from hocket.gate.tap_file import Transfer

START_US = 1_800_000_000_000_000

DDP = [(400, 1, 10**6, 20), *[(5, 1, 10**6, 20)] * 7]
SHAPES = {
    "one all-reduce": [(400, 1, 10**7, 200)],
    "like buckets": DDP,
    "slow buckets": [(900, 1, 10**6, 20), *[(60, 1, 10**6, 20)] * 9],
    "unlike buckets": [(400, 1, 3 * 10**5, 6), *[(5, key, 10**6, 20) for key in range(2, 9)]],
    "a norm and a gather": [(400, 1, 10**7, 100), (2, 2, 4, 1), (30, 3, 10**7, 100)],
    "a pipeline": [(200, 1, 10**7, 200), *[(70, 2, 10**5, 2)] * 8],
}
ALL_THE_TIME = [*[(20, 1, 10**6, 15)] * 12, *[(20, 1, 10**6, 15), (20, 2, 10**6, 15)] * 12]


def transfer(key, sent_bytes, ready_us, done_us, held_us=0, peer=1):
    return Transfer(key, 0, 7, 0, peer, sent_bytes, int(ready_us), int(held_us), int(done_us))


def traffic(loops, seed=0, jitter=0.03, start_us=START_US):
    """`loops` has a shape for each."""
    draws, now_us, transfers = random.Random(seed), start_us, []
    for shape in loops:
        pace = draws.gauss(1, jitter)
        for pause_ms, key, sent_bytes, length_ms in shape:
            ready_us = now_us + 1000 * pause_ms * pace
            now_us = ready_us + 1000 * length_ms * draws.uniform(1, 1.2)
            transfers.append(transfer(key, sent_bytes, ready_us, now_us))
    return transfers


def length_us(shape):
    return 1000 * sum(pause_ms + 1.1 * length_ms for pause_ms, _, _, length_ms in shape)
