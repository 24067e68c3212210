from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, Page, expect

from bench.browser import chromium, find_chromium
from hocket.lab.lab import Lab
from tests.waiting import DEADLINE_S


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    if not find_chromium():
        pytest.skip("there is no chromium on the PATH")
    expect.set_options(timeout=DEADLINE_S * 1000)
    with chromium() as browser:
        yield browser


@pytest.fixture
def page(browser: Browser, lab: Lab) -> Iterator[Page]:
    """No test may make the page throw, break its policy, or fetch from anywhere else."""
    complaints: list[str] = []
    home = lab.site.replicas[0].api_url

    def check_console(text: str) -> None:
        if "Failed to load resource" not in text:
            complaints.append(text)

    with browser.new_context(ignore_https_errors=True) as context:
        page = context.new_page()
        page.on("pageerror", lambda error: complaints.append(str(error)))
        page.on("console", lambda message: check_console(message.text))
        page.on(
            "request", lambda it: None if it.url.startswith(home) else complaints.append(it.url)
        )
        yield page
    assert not complaints
