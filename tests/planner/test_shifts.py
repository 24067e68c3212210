from itertools import product

import numpy as np
import pytest

from hocket.planner.compiled import Floats
from hocket.planner.timing.shifts import overlap_cost, solve_shifts, walk

CIRCLE = 12


def graph(jobs: int, edges: dict[tuple[int, int], float]) -> Floats:
    price = np.zeros((jobs, jobs))
    for (j, k), weight in edges.items():
        price[j, k] = price[k, j] = weight
    return price


def counted_cost(bursts: Floats, price: Floats, shifts: Floats) -> Floats:
    """For each row of whole-number shifts, by looking at every step of the circle."""
    on = (np.arange(CIRCLE) - shifts[..., None]) % CIRCLE < bursts[:, None]
    cost: Floats = np.einsum("njt,nkt,jk->n", on, on, price, optimize=False) / 2 / CIRCLE
    return cost


@pytest.mark.parametrize("seed", range(20))
def test_on_a_tree_the_walk_keeps_every_links_relative_shift(seed: int) -> None:
    random = np.random.default_rng(seed)
    price = graph(
        9, {(job, int(random.integers(job))): random.uniform(1, 9) for job in range(1, 9)}
    )
    periods = random.choice([100.0, 200.0, 300.0], size=9)
    bursts = random.uniform(20, 50, size=9)
    shifts, parents = walk(periods, bursts, price, 0)
    for job, parent in enumerate(parents[1:], 1):
        assert price[job, parent] > 0
        assert (shifts[job] - shifts[parent]) % 100 == pytest.approx(bursts[parent])
    assert overlap_cost(periods, bursts, price, shifts) == pytest.approx(0, abs=1e-9)


def test_three_jobs_on_one_link_are_laid_end_to_end() -> None:
    periods, bursts = np.full(3, 100.0), np.array([30.0, 33.0, 35.0])
    price = graph(3, {(0, 1): 1, (1, 2): 1, (0, 2): 1})
    assert overlap_cost(periods, bursts, price, walk(periods, bursts, price, 0)[0]) > 0.1
    assert overlap_cost(periods, bursts, price, solve_shifts(periods, bursts, price)) < 1e-9


def test_a_cycle_that_cannot_be_met_gives_up_its_cheapest_edge() -> None:
    periods, bursts = np.full(3, 100.0), np.full(3, 45.0)
    shifts = solve_shifts(periods, bursts, graph(3, {(0, 1): 9, (1, 2): 1, (0, 2): 9}))
    assert overlap_cost(periods, bursts, graph(3, {(0, 1): 1, (0, 2): 1}), shifts) < 1e-9
    assert overlap_cost(periods, bursts, graph(3, {(1, 2): 1}), shifts) == pytest.approx(0.35)


def test_graphs_with_cycles_come_close_to_brute_force() -> None:
    random = np.random.default_rng(0)
    every_choice = np.array([(0, *rest) for rest in product(range(CIRCLE), repeat=4)], float)
    excess, exact = [], 0
    for _ in range(40):
        ring = {(job, (job + 1) % 5): random.uniform(1, 9) for job in range(5)}
        chords = {(job, (job + 2) % 5): random.uniform(1, 9) for job in range(random.integers(4))}
        price, bursts = graph(5, ring | chords), random.integers(3, 8, size=5).astype(float)
        shifts = solve_shifts(np.full(5, float(CIRCLE)), bursts, price)
        found = counted_cost(bursts, price, shifts[None])[0]
        costs = counted_cost(bursts, price, every_choice)
        exact += found < costs.min() + 1e-9
        excess.append((found - costs.min()) / costs.mean())
    assert exact >= 32
    assert max(excess) < 0.1  # of what shifts at random would cost
