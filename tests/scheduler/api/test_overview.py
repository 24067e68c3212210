"""The overview of a large site shows a part of its map, and never waits long for its links."""

import asyncio

import pytest

from hocket.model import routes
from hocket.model.cluster import Cluster
from hocket.model.listings import MapQuery
from hocket.scheduler.api import overview
from hocket.scheduler.api.link_views import LinkLoads
from tests.scheduler import served

RACKS = Cluster.regular(5, 1, spines=2)


@pytest.fixture
def page_of(tmp_path, monkeypatch):
    def pages(cluster, *queries):
        monkeypatch.setattr(served, "CLUSTER", cluster)
        with served.Served(tmp_path, replicas=1) as site:
            return [site.client().call(routes.OVERVIEW, query) for query in queries]

    monkeypatch.setattr(overview, "MOST_LINKS", 8)  # those of two racks
    monkeypatch.setattr(overview, "LINK_LOADS_AWAITED_S", 60)
    return pages


def shown(page):
    racks = [rack.rack for rack in page.cluster.racks]
    assert {link.rack for link in page.links} - {None} == set(racks)
    return racks, page.next_rack, {link.pod for link in page.links if link.rack is None}


def test_racks_come_a_page_at_a_time(page_of):
    pages = page_of(RACKS, *(MapQuery(first_rack=first) for first in (0, 2, 4, 9)))
    expected = [([0, 1], 2), ([2, 3], 4), ([4], None), ([], None)]
    assert [shown(page)[:2] for page in pages] == expected


def test_pods_come_without_racks_until_one_is_chosen(page_of):
    queries = MapQuery(), MapQuery(1), MapQuery(1, 4), MapQuery(7)
    pages = page_of(RACKS.with_pods([1, 0, 1, 0, 1], 2, 100.0), *queries)
    expected = [([], None, set()), ([0, 2], 4, {1}), ([4], None, {1}), ([], None, set())]
    assert list(map(shown, pages)) == expected
    assert [pod.servers for pod in pages[0].cluster.pods] == [2, 3]


def test_it_comes_without_links_that_take_long(page_of, monkeypatch):
    monkeypatch.setattr(overview, "LINK_LOADS_AWAITED_S", 0)
    monkeypatch.setattr(LinkLoads, "_take_survey", lambda *_: asyncio.Event().wait())
    (page,) = page_of(RACKS, MapQuery())
    assert page.links is None and len(page.cluster.racks) == 2
