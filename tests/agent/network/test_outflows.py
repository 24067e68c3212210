import pytest
from msgspec.structs import replace

from hocket.agent.network.outflows import UNLISTED, Window, is_news, outflows
from hocket.model.flows import MOST_DESTINATIONS
from hocket.model.job import Outflows


def test_a_destination_comes_once_for_each_spine_that_carries_much_to_it() -> None:
    rates = {(1, 3): 600, (1, -1): 1, (2, 1): 200, (2, 2): 98, (3, 0): 1, (UNLISTED, -1): 100}
    assert outflows(0, rates) == Outflows(0, (1, 2, 2), (0.6, 0.2, 0.098), (3, 1, 2), 1000)


def test_too_many_entries_become_one_a_destination() -> None:
    def listed(peers: int) -> Outflows:
        return outflows(0, {(peer, spine): 5 for peer in range(1, peers + 1) for spine in range(8)})

    assert len(listed(32).destinations) == 256
    assert listed(40) == Outflows(0, tuple(range(1, 41)), (0.025,) * 40, (-1,) * 40, 1600)


def test_a_long_list_is_cut_and_its_churn_is_no_news() -> None:
    one, other = (
        outflows(0, {(n, -1): 1000 + n * step % 7 for n in range(1, 500)}) for step in (1, 3)
    )
    assert len(one.destinations) == MOST_DESTINATIONS
    assert one.destinations != other.destinations
    assert not is_news(one, other)
    ring = Outflows(0, (1,), (1.0,), (2,))
    assert is_news(ring, one)
    assert is_news(ring, Outflows(0, (1, 2), (0.95, 0.05), (2, 0)))
    assert is_news(ring, Outflows(0, (1,), (1.0,), (3,)))
    assert is_news(ring, Outflows(0, (1, 1), (0.95, 0.05), (2, 3)))
    assert is_news(ring, replace(ring, sent=1.3), closely=True)


def test_a_slow_loop_is_told_a_few_times_and_its_start_up_is_forgotten() -> None:
    """It loads a checkpoint to peer 9, and then bursts to peer 1 once in 23 s."""
    window, told = Window[int](0, {}), list[Outflows]()
    for now_s in range(60, 7200):
        rates = window.rates(now_s, {9: 1e12, 1: now_s // 23 * 23e6})
        seen = outflows(0, {(to, -1): rate for to, rate in rates.items()})
        if rates and (not told or is_news(seen, told[-1], closely=window.has_doubled)):
            told.append(seen)
    assert len(told) < 12
    assert told[-1].destinations == (1,)
    assert told[-1].sent == pytest.approx(1e6, rel=0.1)
