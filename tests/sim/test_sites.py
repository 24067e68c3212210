from random import Random

import pytest

from hocket.model.mesh import Dimension, servers_in
from hocket.sim.layouts import Axis, Layout, draw_layout
from hocket.sim.sites import MOST_JOBS, SERVERS, random_site


def test_the_heaviest_axis_is_sized_first_and_an_axis_of_one_is_left_out() -> None:
    layout = Layout((Axis("chain", 4, 0.1), Axis("ring", None, 0.3), Axis("all_to_all", 8, 0.6)))
    assert [each.size for each in layout.mesh(64)] == [4, 2, 8]
    assert layout.mesh(12) == (Dimension(2, "chain", 0.14), Dimension(6, "all_to_all", 0.86))
    assert layout.mesh(1) == ()


@pytest.mark.parametrize("unusual_share", [0, 1])
def test_a_layout_fits_any_size_and_only_unusual_ones_put_heavy_groups_apart(
    unusual_share: float,
) -> None:
    layouts = [draw_layout(Random(seed), unusual_share) for seed in range(100)]
    meshes = [(layout.mesh(size), size) for layout in layouts for size in (2, 7, 12, 64, 90, 256)]
    for mesh, size in meshes:
        assert servers_in(mesh) == size
        assert sum(each.share for each in mesh) == pytest.approx(1, abs=0.02)
    apart = any(layout.axes[-1].weight < max(a.weight for a in layout.axes) for layout in layouts)
    assert apart == any(len(mesh) == 4 for mesh, _ in meshes) == bool(unusual_share)


def test_random_sites_differ_are_repeatable_and_stay_small() -> None:
    sites = [random_site(seed) for seed in range(6)]
    assert random_site(3) == sites[3]
    assert len({site.cluster for site in sites}) == 6
    for site in sites:
        assert site.cluster.servers <= SERVERS[1]
        assert min(site.cluster.link_gbps) >= 50
        assert len(site.jobs) <= MOST_JOBS
        assert all(bool(job.mesh) == (job.accelerators > 8) for job in site.jobs)
