"""Traffic matrices and their cuts, held against the mesh's own edges and against brute force."""

from itertools import combinations, permutations
from typing import get_args

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hocket.model.mesh import Collective, Dimension, Mesh, edges, mesh_of, servers_in
from hocket.planner.compiled import Floats, Ints
from hocket.planner.placement.ranks import partition
from hocket.planner.traffic.belief import belief_of
from hocket.planner.traffic.cuts import best_orders, cuts_of
from hocket.planner.traffic.matrix import (
    MOST_PACKED_BYTES,
    Matrix,
    matrix_of,
    servers_of,
    unpacked,
)
from hocket.planner.traffic.prior import prior, resized

repeatably = settings(max_examples=60, deadline=None, derandomize=True)

dimensions = st.builds(
    Dimension, st.integers(2, 5), st.sampled_from(get_args(Collective)), st.floats(0.05, 1)
)
meshes = st.lists(dimensions, min_size=1, max_size=3).map(tuple)
seeds = st.integers(0, 2**31)


def dense(matrix: Matrix) -> Floats:
    """[source, destination]"""
    shares = (1 - np.eye(matrix.servers)) * matrix.even / (matrix.servers - 1)
    shares[matrix.source, matrix.destination] += matrix.share
    return shares


def from_dense(shares: Floats) -> Matrix:
    source, destination = np.nonzero(shares)
    return Matrix.of(len(shares), source, destination, shares[source, destination], 0.0)


def by_edges(mesh: Mesh) -> Floats:
    shares = np.zeros((servers_in(mesh),) * 2)
    for source, destination, share in edges(mesh):
        shares[source, destination] += share
    return np.asarray(shares * len(shares) / shares.sum())


def at_random(servers: int, pairs: int, seed: int, even: float = 0.0) -> Matrix:
    """With shares over several orders of magnitude."""
    random = np.random.default_rng(seed)
    source = random.integers(servers, size=pairs)
    destination = (source + random.integers(1, servers, size=pairs)) % servers
    return Matrix.of(servers, source, destination, random.lognormal(0, 2, pairs), even)


def crossing(shares: Floats, piece_of: Ints) -> float:
    return float(shares[piece_of[:, None] != piece_of].sum())


def strain(shares: Floats, piece_of: Ints) -> float:
    """What a partition minimises: a norm of the pieces' cuts, in which the largest counts most."""
    by_server = ((shares + shares.T) / 2 * (piece_of[:, None] != piece_of)).sum(axis=1)
    return float(np.linalg.norm(np.bincount(piece_of, by_server), 3))


def partitioned(matrix: Matrix, sizes: list[int]) -> Ints:
    belief, nobody = belief_of({matrix: 1.0}, max(sizes), 0.0), np.zeros(len(sizes))
    return partition(belief.graph, belief.orders, np.array(sizes), nobody, 0.0, 200_000, 0)


@repeatably
@given(meshes)
def test_a_meshs_matrix_has_its_edges(mesh: Mesh) -> None:
    assert dense(matrix_of(mesh)) == pytest.approx(by_edges(mesh))


def test_a_large_all_to_all_is_not_kept_pair_by_pair() -> None:
    mesh = mesh_of("all_to_all", 100)
    for matrix in (matrix_of(mesh), from_dense(by_edges(mesh))):
        assert len(matrix.share) == 0
        assert dense(matrix) == pytest.approx(by_edges(mesh))


def test_a_sample_of_a_large_groups_pairs_has_about_its_cuts() -> None:
    mesh = Dimension(2, "ring", 0.2), Dimension(64, "all_to_all", 0.8)
    piece_of = np.arange(128) // 16
    exact = crossing(by_edges(mesh), piece_of)
    assert cuts_of(matrix_of(mesh), piece_of)[:, 0].sum() == pytest.approx(exact, rel=0.05)


@repeatably
@given(meshes)
def test_a_mesh_is_packed_with_all_of_its_pairs(mesh: Mesh) -> None:
    matrix = matrix_of(mesh)
    assert dense(unpacked(matrix.packed())) == pytest.approx(dense(matrix), rel=0.05)


def test_a_mesh_of_thousands_of_servers_is_packed_with_all_of_its_pairs() -> None:
    mesh = Dimension(64, "ring", 0.3), Dimension(4, "chain", 0.1), Dimension(8, "all_to_all", 0.6)
    matrix = matrix_of(mesh)
    assert unpacked(matrix.packed()).overlap(matrix) > 0.97


@repeatably
@given(st.integers(2, 3000), st.integers(1, 5000), seeds)
def test_any_matrix_is_packed_small_and_keeps_all_its_bytes(
    servers: int, pairs: int, seed: int
) -> None:
    packed = at_random(servers, pairs, seed).packed()
    again = unpacked(packed)
    assert len(packed) <= MOST_PACKED_BYTES
    assert servers_of(packed) == again.servers == servers
    assert again.share.sum() / servers + again.even == pytest.approx(1)


def test_packing_gives_up_the_lightest_pairs_first() -> None:
    ring = by_edges(mesh_of("ring", 200))
    noise = dense(at_random(200, 4000, seed=0)).clip(max=0.01)
    again = dense(unpacked(from_dense(ring + noise).packed()))
    assert (again[ring > 0] > 0.6).all()


@repeatably
@given(st.integers(2, 30), seeds, st.sampled_from([0.0, 0.5]))
def test_cuts_are_the_sums_over_the_pairs_that_cross(servers: int, seed: int, even: float) -> None:
    matrix = at_random(servers, 3 * servers, seed, even)
    piece_of = np.random.default_rng(seed).integers(4, size=servers)
    for piece, cut in enumerate(cuts_of(matrix, piece_of)):
        leaving = dense(matrix)[np.ix_(piece_of == piece, piece_of != piece)]
        powers = (1,) if even else (1, 2, 3)  # the even part's flows are counted apart
        assert cut[: len(powers)] == pytest.approx([(leaving**n).sum() for n in powers])


@pytest.mark.parametrize(
    "mesh",
    [
        mesh_of("ring", 12),
        mesh_of("all_to_all", 12),
        mesh_of("grid", 12, 2),
        (Dimension(4, "all_to_all", 0.8), Dimension(3, "ring", 0.2)),
        (Dimension(3, "ring", 0.2), Dimension(4, "ring", 0.8)),
    ],
)
def test_the_curve_has_the_least_cut_of_pieces_that_divide_the_job(mesh: Mesh) -> None:
    shares, curve = by_edges(mesh), best_orders(matrix_of(mesh), 12, 0.0).curve
    for size in (1, 2, 4, 12):
        pieces = (np.isin(range(12), piece) for piece in combinations(range(12), size))
        least = min(shares[np.ix_(inside, ~inside)].sum() for inside in pieces)
        assert curve[size, 0] == pytest.approx(least)


@pytest.mark.parametrize("sizes", [[4, 4], [5, 3], [3, 3, 1], [2, 2, 2], [4, 2, 1]])
def test_a_partition_is_mostly_the_best_and_never_far_from_it(sizes: list[int]) -> None:
    servers, in_order = sum(sizes), np.arange(len(sizes)).repeat(sizes)
    ways, excess = np.array([*set(permutations(in_order))]), []
    for seed in range(40):
        matrix = at_random(servers, 2 * servers, seed)
        shares, piece_of = dense(matrix), partitioned(matrix, sizes)
        assert np.bincount(piece_of).tolist() == sizes
        excess.append(strain(shares, piece_of) - min(strain(shares, way) for way in ways))
    assert np.median(excess) < 1e-9 and np.mean(excess) < 0.05
    assert max(excess) < 1  # which is what one server sends


@pytest.mark.parametrize("seed", range(5))
def test_groups_are_found_whatever_ranks_they_have(seed: int) -> None:
    shares = by_edges((Dimension(4, "ring", 0.2), Dimension(8, "all_to_all", 0.8)))
    ranks = np.random.default_rng(seed).permutation(32)
    shuffled = shares[np.ix_(ranks, ranks)]
    found = crossing(shuffled, partitioned(from_dense(shuffled), [8] * 4))
    assert found == pytest.approx(0.2 * 32)


@pytest.mark.parametrize("servers", [2, 3, 7, 12, 64, 1000])
def test_there_is_a_guess_for_a_job_of_any_size(servers: int) -> None:
    chances = prior(servers, [])
    belief = belief_of(chances, 16, 1.0)
    assert {matrix.servers for matrix in chances} == {servers}
    assert sum(chances.values()) == pytest.approx(1) == belief.bands.sum()
    assert np.isfinite(belief.curves).all()


def test_the_guess_follows_what_the_site_runs_at_other_sizes() -> None:
    def experts(servers: int) -> Matrix:
        return matrix_of((Dimension(servers // 4, "ring", 0.25), Dimension(4, "all_to_all", 0.75)))

    assert resized(experts(16), 64).overlap(experts(64)) > 0.9
    assert belief_of(prior(64, []), 16, 0.0).likeliest.overlap(experts(64)) < 0.5
    assert belief_of(prior(64, [experts(16)] * 10), 16, 0.0).likeliest.overlap(experts(64)) > 0.9


def test_bands_keep_the_mean_cut_of_many_matrices() -> None:
    belief, piece_of = belief_of(prior(32, []), 8, 1.0), np.arange(32) // 8
    mean = sum(chance * cuts_of(matrix, piece_of) for matrix, chance in belief.chances.items())
    assert np.tensordot(belief.bands, belief.cuts(piece_of), 1) == pytest.approx(mean)
