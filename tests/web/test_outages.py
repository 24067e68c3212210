"""What a real browser, and a client, are told while the store has no quorum."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import Browser, Page, expect

from hocket.client import Client
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import api, routes
from hocket.model.errors import HocketError
from hocket.site.tls import client_context
from tests.web.visiting import visit

NO_QUORUM = "cannot reach the store's quorum"


@pytest.fixture(scope="module")
def lab(browser: Browser, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("web") / "site"
    with Lab(lab_cluster(1, 1), folder, loopback=True) as lab:
        yield lab


def test_a_lost_quorum_is_named_and_nobody_is_blamed(page: Page, lab: Lab) -> None:
    context = client_context(lab.site, lab.site.person("admin"))

    def complaint(_: int) -> str:
        with (
            Client([lab.site.replicas[0].api_url], context, 3.0) as client,
            pytest.raises(HocketError) as caught,
        ):
            client.call(routes.SERVERS, api.Input())
        return str(caught.value)

    visit(page, lab, "admin")
    expect(page.locator(".rack")).to_have_count(1)
    for replica in lab.replicas[1:]:
        replica.pause(children=True)
    expect(page.get_by_role("alert")).to_contain_text("out of date")
    assert NO_QUORUM in page.get_by_role("alert").inner_text()
    with ThreadPoolExecutor(3) as pool:
        complaints = " ".join(pool.map(complaint, range(3)))
    assert NO_QUORUM in complaints and "too many" not in complaints

    page.reload()
    expect(page.get_by_role("alert")).to_contain_text(NO_QUORUM)
    expect(page.get_by_role("link", name="Servers")).to_be_visible()
    for replica in lab.replicas[1:]:
        replica.resume()
    expect(page.locator(".rack")).to_have_count(1)
    expect(page.get_by_role("alert")).to_have_count(0)
