"""What the dashboard shows of a site on which nothing has run."""

from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, Page, expect

from hocket.cli.main import run
from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from tests.web.test_jobs import expect_jobs
from tests.web.visiting import visit

DRAW_THE_MAP = """async (overview) => {
  const [{ render }, { rackMap }] = await Promise.all(["dom", "racks"].map(
    (name) => import(`/static/${name}.js`)));
  const node = document.createElement("div");
  render(node, [rackMap(overview)]);
  return node.textContent;
}"""


@pytest.fixture(scope="module")
def lab(browser: Browser, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("web") / "site"
    with Lab(lab_cluster(1, 2), folder, loopback=True, replicas=1) as lab:
        yield lab


def test_a_tenant_with_no_jobs_is_shown_with_its_quota(page: Page, lab: Lab) -> None:
    assert run(["quota", "vision", "24", "--site", str(lab.folder)]) == 0
    visit(page, lab, "admin", "usage")
    expect(page.locator("tr", has_text="vision")).to_contain_text("24")


def test_a_job_is_found_by_the_number_that_it_is_shown_with(page: Page, lab: Lab) -> None:
    with lab.client() as client:
        array = client.submit(JobSpec(("true",), array="1-5", hold=True)).job
        first = client.submit_set([JobSpec(("true",), hold=True), JobSpec(("true",))]).job
    for number in f"{array}_3", f"{first}+1":
        visit(page, lab, "admin", f"jobs?search={number.replace('+', '%2B')}")
        expect_jobs(page, number)


def test_a_pod_counts_a_server_in_maintenance_as_out(page: Page, lab: Lab) -> None:
    visit(page, lab, "admin")
    pod = {"pod": 0, "servers": 2, "servers_up": 2, "servers_up_in_maintenance": 1, "slots": 16}
    large = {"racks": 99, "next_rack": None, "colliding_links_by_pod": {}}
    overview = large | {"cluster": {"racks": [], "pods": [pod | {"busy_slots": 0}]}}
    assert "1 out" in page.evaluate(DRAW_THE_MAP, overview)
