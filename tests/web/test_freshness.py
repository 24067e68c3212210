"""A page in a real browser shows the site as it is now, or says that it does not."""

import re
import time
from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, Page, Route, expect

from hocket.cli.main import run
from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import api, routes
from tests.waiting import eventually
from tests.web.visiting import visit

JOBS = re.compile(r"/v1/jobs\?")


@pytest.fixture(scope="module")
def lab(browser: Browser, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("web") / "site"
    with Lab(lab_cluster(1, 3), folder, loopback=True, replicas=1) as lab:
        yield lab


def open_jobs_slowly(page: Page, lab: Lab, slow_loads: int) -> None:
    """By the page's clock, each of its first loads takes an hour."""

    def delay(route: Route) -> None:
        page.evaluate("window.lateMs += 3_600_000")
        route.continue_()

    page.add_init_script("""window.lateMs = 0;
        const now = performance.now.bind(performance);
        performance.now = () => now() + window.lateMs;""")
    visit(page, lab, "admin", "usage")
    expect(page.get_by_role("heading", name="Usage")).to_be_visible()
    page.route(JOBS, delay, times=slow_loads)
    page.get_by_role("link", name="Jobs").click()
    expect(page.get_by_role("search")).to_be_visible()


def test_the_warning_is_in_view_on_a_page_that_is_scrolled(page: Page, lab: Lab) -> None:
    page.set_viewport_size({"width": 800, "height": 300})
    visit(page, lab, "admin")
    page.locator(".card").last.scroll_into_view_if_needed()
    page.context.set_offline(True)
    expect(page.get_by_role("alert")).to_contain_text("out of date")
    page.locator(".card").last.scroll_into_view_if_needed()
    expect(page.locator(".top")).not_to_be_in_viewport()
    expect(page.get_by_role("alert")).to_be_in_viewport()


def test_one_slow_answer_does_not_delay_the_next_refresh(page: Page, lab: Lab) -> None:
    open_jobs_slowly(page, lab, slow_loads=1)
    with lab.client() as client:
        client.submit(JobSpec(("true",), name="newcomer", hold=True))
    expect(page.locator("main")).to_contain_text("newcomer")


def test_a_page_that_is_always_slow_gives_its_age_and_notices_silence(page: Page, lab: Lab) -> None:
    open_jobs_slowly(page, lab, slow_loads=2)
    expect(page.get_by_role("alert")).to_contain_text(re.compile(r"as of \d\d:\d\d:\d\d"))
    page.context.set_offline(True)
    expect(page.get_by_role("alert")).to_contain_text("does not answer")


def test_times_are_the_sites_though_the_browsers_clock_is_fast(page: Page, lab: Lab) -> None:
    page.clock.set_fixed_time(time.time() + 7200)
    with lab.client() as client:
        job = client.submit(JobSpec(("sleep", "900"), name="new", time_limit_s=3600)).job
        eventually(lambda: client.status(job).state == "running")
        visit(page, lab, "admin", "jobs?state=running&search=new")
        expect(page.get_by_text("Time left")).to_be_visible()
        cells = (page.locator(tag).all_text_contents() for tag in ("th", "td"))
        row = dict(zip(*cells, strict=True))
        client.cancel(job)
    assert re.fullmatch(r"(\dm)?\d+s", row["Time"])
    assert re.fullmatch(r"1h00m|5\dm\d\ds", row["Time left"])


def test_a_link_that_is_cut_off_says_so_and_signs_nobody_out(page: Page, lab: Lab) -> None:
    visit(page, lab, "admin")
    with lab.client() as client:
        token = client.call(routes.TOKEN, api.TokenRequest()).token
    page.goto(f"{lab.site.replicas[0].api_url}/#token={token[:-9]}")
    expect(page.get_by_role("alert")).to_contain_text("cut off")
    expect(page.locator(".caller")).to_contain_text("admin")
    page.get_by_role("link", name="Usage").click()
    expect(page.get_by_role("heading", name="Usage")).to_be_visible()
    expect(page.get_by_text("cut off")).to_have_count(0)


def test_whoever_is_signed_out_by_the_site_is_told_why(page: Page, lab: Lab) -> None:
    visit(page, lab, "admin")
    page.evaluate("localStorage['hocket-token'] = 'operator-admin~1~old'")
    expect(page.locator("main")).to_contain_text("Your last link has expired")


def test_an_array_has_no_exit_code_until_it_ends(page: Page, lab: Lab, capsys) -> None:
    script = "[ $HOCKET_ARRAY_INDEX != 1 ] && exec sleep 900"
    with lab.client() as client:
        job = client.submit(JobSpec(("sh", "-c", script), array="1-2", restarts=0)).job
        eventually(lambda: client.status(job).array == {"failed": 1, "running": 1})
        visit(page, lab, "admin", f"jobs/{job}")
        details = page.locator(".card", has_text="Details")
        expect(details).to_contain_text("1 failed")
        expect(details).not_to_contain_text("Exit code")
        assert run(["status", job, "--site", str(lab.folder)]) == 0
        assert "Exit code" not in capsys.readouterr().out
        client.cancel(f"{job}_2")
    expect(details).to_contain_text("Exit code1")


def test_servers_under_maintenance_are_marked(page: Page, lab: Lab, capsys) -> None:
    site = ["--site", str(lab.folder)]
    add = ["reservation", "add", "--maintenance", "--duration=1h", *site]
    assert run([*add, "fans", "--servers=server[1-2]", "--start=now"]) == 0
    assert run([*add, "later", "--start=now+2h"]) == 0
    visit(page, lab, "admin", "servers?show=out")
    expect(page.locator("tbody td:first-child")).to_have_text(["server1", "server2"])
    expect(page.locator("tbody tr").first.locator(".badge")).to_have_text(["up", "maintenance"])
    capsys.readouterr()
    assert run(["servers", *site]) == 0
    rows = capsys.readouterr().out.splitlines()[1:]
    assert ["in the maintenance fans" in row for row in rows] == [False, True, True]

    visit(page, lab, "admin")
    expect(page.locator(".rack")).to_have_text("rack0" + "2 out" + "2 in maintenance")
    assert run(["drain", "server1", *site]) == run(["drain", "server0", *site]) == 0
    expect(page.locator(".rack")).to_have_text("rack0" + "3 out" + "2 in maintenance")
    page.get_by_role("link", name="2 servers in maintenance").click()

    assert run([*add, "power", "--start=now"]) == 0
    expect(page.locator("tbody tr").first).to_contain_text("in the maintenance power")
    assert run(["undrain", "server1", *site]) == run(["undrain", "server0", *site]) == 0
    for name in "fans", "later", "power":
        assert run(["reservation", "remove", name, *site]) == 0
    expect(page.locator("main")).to_contain_text("no such servers")
