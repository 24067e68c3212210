"""Long texts and times on every page, in a real browser that is far from Greenwich."""

import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Page, expect

from hocket.cli.main import run
from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from tests.waiting import eventually
from tests.web.visiting import visit

USER, WORD, LINE = "w" * 32, "W" * 128, "W" * 256
PAGES = {
    "": "Calendar",
    "jobs": "Jobs",
    "jobs/1": "Log",
    "jobs/3": "Details",
    "servers": "Servers",
    "usage": "Usage",
}


@pytest.fixture(scope="module")
def lab(browser: Browser, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("web") / "site"
    with Lab(lab_cluster(1, 2), folder, loopback=True, replicas=1, users=[USER]) as lab:
        site = ["--site", str(folder)]
        assert run(["drain", "server1", "--reason", LINE, *site]) == 0
        terms = ["--start=2099-03-02T20:00Z", "--duration=8h", f"--user={USER}", "--reason", LINE]
        assert run(["reservation", "add", WORD, "--servers=server0", *terms, *site]) == 0
        with lab.client(USER) as client:
            command = "sh", "-c", f"echo {LINE}; sleep 900"
            client.submit(JobSpec(command, 8, "m" * 50, "server", time_limit_s=3600))
            eventually(lambda: client.status("1").state == "running")
            client.submit(JobSpec(("true",), 8, WORD, tenant=WORD, time_limit_s=60))
            client.submit(JobSpec(("true",), 8, WORD, reservation=WORD, time_limit_s=60))
        yield lab


def open_each_page(page: Page, lab: Lab) -> Iterator[str]:
    visit(page, lab, USER)
    for address, heading in PAGES.items():
        page.evaluate("(address) => location.hash = `#/${address}`", address)
        expect(page.get_by_role("heading", name=heading, exact=True)).to_be_visible()
        if "/" in address:
            expect(page.locator("h1")).to_have_text(f"Job {address[-1]}")
        yield address


@pytest.mark.parametrize("width", [320, 768, 1280])
def test_no_long_text_widens_a_page_or_hides_cancel(page: Page, lab: Lab, width: int) -> None:
    page.set_viewport_size({"width": width, "height": 4000})
    for address in open_each_page(page, lab):
        assert page.evaluate("document.documentElement.scrollWidth") <= width, address
        too_narrow = "(all) => all.filter((it) => it.scrollWidth > it.clientWidth).length"
        assert not page.locator(".card").evaluate_all(too_narrow), address
        assert width < 1280 or not page.locator(".table").evaluate_all(too_narrow), address
        buttons = page.locator("button.cancel").all()
        assert bool(buttons) == ("jobs" in address)
        for button in buttons:
            expect(button).to_be_in_viewport(ratio=0.99)


def test_every_time_is_in_the_readers_zone_and_says_so(page: Page, lab: Lab) -> None:
    zone = {"timezoneId": "Asia/Tokyo"}
    page.context.new_cdp_session(page).send("Emulation.setTimezoneOverride", zone)
    for address in open_each_page(page, lab):
        text = page.locator("main").text_content() or ""
        zones = re.findall(r"\d\d:\d\d(?::\d\d)?(.{0,6})", text)
        assert set(zones) <= {" GMT+9"}, address
        assert address not in ("", "jobs/3") or "2099-03-03 05:00" in text


@pytest.mark.parametrize("words", [["calendar"], ["status", "3"]])
def test_the_command_line_names_its_zone_too(lab: Lab, words: list[str]) -> None:
    command = [Path(sys.executable).with_name("hocket"), *words, "--site", lab.folder]
    text = subprocess.check_output(command, env=os.environ | {"TZ": "JST-9"}, text=True)
    assert set(re.findall(r"\d\d:\d\d(?::\d\d)?(.{0,4})", text)) - {" UTC"} == {" JST"}
