"""A job's log in a real browser."""

import sys
from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, Page, expect

from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from tests.waiting import DEADLINE_S
from tests.web.visiting import visit


@pytest.fixture(scope="module")
def lab(browser: Browser, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("web") / "site"
    with Lab(lab_cluster(1, 1), folder, loopback=True, replicas=1) as lab:
        yield lab


def test_a_log_that_ends_in_one_long_line_is_shown(page: Page, lab: Lab) -> None:
    bar = r"print(*(f'{done:4} of 999 ' + '#' * 60 for done in range(1000)), sep='\r')"
    with lab.client() as client:
        client.wait(client.submit(JobSpec((sys.executable, "-c", bar))).job, DEADLINE_S)
    visit(page, lab, "admin", "jobs/1")
    expect(page.locator(".log")).to_contain_text("999 of 999")
