import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hocket.model.description import describe
from hocket.model.mesh import Dimension, Edge, Mesh, edges, mesh_of, servers_in

EXPERTS = Dimension(8, "ring", 0.25), Dimension(4, "all_to_all", 0.75)
# Its all-to-all edges are as heavy as its ring's, so weight alone cannot tell them apart.
PIPED = Dimension(4, "chain", 0.05), Dimension(2, "ring", 0.1), Dimension(8, "all_to_all", 0.7)
TURNED = Dimension(16, "all_to_all", 0.6), Dimension(8, "ring", 0.4)
SHARDED = Dimension(4, "tree", 0.2), Dimension(8, "ring", 0.8)


@pytest.mark.parametrize(
    ("mesh", "expected"),
    [
        (EXPERTS, "8 groups of 4, mostly all-to-all"),
        (PIPED, "8 groups of 8, mostly all-to-all"),
        (TURNED, "8 groups of 16, mostly all-to-all"),
        (SHARDED, "4 groups of 8, mostly in a ring"),
        (mesh_of("ring", 64), "1 group of 64, in a ring"),
        (mesh_of("chain", 12), "1 group of 12, in a chain"),
        (mesh_of("all_to_all", 9), "1 group of 9, all-to-all"),
        (mesh_of("grid", 16, 4), "1 group of 16, sending to about 2 peers each"),
    ],
)
def test_groups_are_found_in_any_rank_order_and_through_noise(mesh: Mesh, expected: str) -> None:
    servers, draws = servers_in(mesh), random.Random(0)
    assert describe(servers, edges(mesh)) == expected
    for _ in range(10):
        to = draws.sample(range(servers), servers)
        noisy = [(to[a], to[b], share * draws.uniform(0.85, 1.15)) for a, b, share in edges(mesh)]
        control = [(rank, 0, 1e-4) for rank in range(servers)]
        assert describe(servers, noisy + control) == expected


@pytest.mark.parametrize("servers", [7, 16, 141])
def test_a_tree_is_not_taken_for_groups(servers: int) -> None:
    said = describe(servers, edges(mesh_of("tree", servers)))
    assert said == f"1 group of {servers}, along a double tree"


def test_layouts_that_no_mesh_has_are_described() -> None:
    star = [(rank, 5, 1.0) for rank in range(12)]
    assert describe(12, star) == "1 group of 12, to and from one server"
    teams = range(0, 4), range(4, 10), range(10, 15)
    uneven = [(a, b, 1 / len(team)) for team in teams for a in team for b in team]
    said = describe(16, [*uneven, (0, 4, 0.01), (4, 10, 0.01)])
    assert said == "3 groups of 4 to 6 (and 1 server in none), all-to-all"
    assert describe(500, [(0, 1, 1.0)], spread=499.0) == "1 group of 500, all-to-all"
    assert describe(4, []) == "no traffic between servers"


@pytest.mark.parametrize(
    ("racks", "expected"),
    [
        ([rank // 16 for rank in range(32)], "no group is split"),
        ([rank // 18 for rank in range(32)], "1 group is split between racks"),
        ([rank % 2 for rank in range(32)], "every group is split between racks"),
    ],
)
def test_split_groups_are_counted(racks: list[int], expected: str) -> None:
    assert describe(32, edges(EXPERTS), racks).endswith(f"; {expected}")


@given(st.lists(st.tuples(st.integers(0, 8), st.integers(0, 8), st.floats(0, 1e12))))
def test_any_matrix_has_a_description(matrix: list[Edge]) -> None:
    assert describe(9, matrix, [0, 0, 0, 1, 1, 1, 2, 2, 2])
