"""The dashboard in a real browser, on a cluster where two jobs must share a rack's links."""

from collections.abc import Iterator

import msgspec
import pytest
from playwright.sync_api import Browser, Page, expect

from hocket.cli.main import run
from hocket.client import JobSpec, Profile
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import api
from hocket.model.job import Report
from hocket.model.plan import Turns
from tests.waiting import eventually
from tests.web.visiting import visit

MARKUP = "<img src=x onerror=alert(1)>"


def emulated(name: str, loop_ms: float) -> JobSpec:
    """Loops must be long, or a busy machine's delays are learned, and turns no longer pay."""
    options = f"--loops=-1 --iteration-ms={loop_ms} --comm-fraction=0.4 --gbps=0.01"
    script = f"echo '{MARKUP}' on $HOCKET_SERVER; exec hocket-emulate {options}"
    profile = Profile(loop_ms, 0.4, 0.01)
    return JobSpec(("sh", "-c", script), 24, name, "server", pattern="ring", declared=profile)


@pytest.fixture(scope="module")
def lab(browser: Browser, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    cluster, folder = lab_cluster(3, 2, link_gbps=0.01), tmp_path_factory.mktemp("web") / "site"
    with Lab(cluster, folder, loopback=True, replicas=1, users=["alice", "bob"]) as lab:
        with lab.client("alice") as alice, lab.client("bob") as bob:
            alice.submit(emulated("speech", 4000))
            bob.submit(emulated(MARKUP, 4100))
            eventually(lambda: alice.status("1").attempt and bob.status("2").attempt)
            alice.submit(JobSpec(("true",), 48, "waiting"))
        yield lab


@pytest.mark.parametrize("fragment", ["", "#token=operator-admin~9999999999~forged"])
def test_a_stranger_sees_nothing(page: Page, lab: Lab, fragment: str) -> None:
    response = page.goto(f"{lab.site.replicas[0].api_url}/{fragment}")
    assert response and "default-src 'none'" in response.headers["content-security-policy"]
    expect(page.locator("main")).to_contain_text("Sign in")
    expect(page.locator(".card")).to_have_count(1)


def test_the_commands_link_signs_in_and_leaves_no_token_in_the_address(
    page: Page, lab: Lab, capsys: pytest.CaptureFixture[str]
) -> None:
    assert run(["dashboard", "--site", str(lab.folder)]) == 0
    page.goto(capsys.readouterr().out.strip())
    expect(page.locator(".caller")).to_contain_text("admin (operator)")
    assert "token" not in page.url
    page.get_by_text("Sign out").click()
    expect(page.locator("main")).to_contain_text("Sign in")


def test_the_overview_leads_to_the_circle_of_two_jobs_taking_turns(page: Page, lab: Lab) -> None:
    visit(page, lab, "admin")
    expect(page.locator(".rack")).to_have_count(3)
    expect(page.locator(".links .turns")).to_have_count(2)
    expect(page.locator(".card", has_text="Longest in the queue")).to_contain_text("waiting")
    expect(page.locator(".card", has_text="Replicas")).to_contain_text("epoch 1")
    expect(page.locator("figure")).to_contain_text(MARKUP)

    page.locator("figure > a").click()
    expect(page.locator("h1")).to_have_text("rack1 → spine0")
    for ring in ("job0", "job1"):
        expect(page.locator(f".circle .{ring} .planned")).not_to_have_count(0)
        expect(page.locator(f".circle .{ring} .measured")).not_to_have_count(0)


def test_loops_of_60_and_40_ms_are_laid_on_a_circle_of_120(page: Page, lab: Lab) -> None:
    origin_ms = 120 * 15_000_000_000

    def arc(period_ms: float, shift_ms: float, late_ms: float) -> api.Arc:
        profile, turns = Profile(period_ms, 10 / period_ms, 1), Turns(period_ms, shift_ms, 5)
        report = Report(1, period_ms - 15, 0, 15, 15, 0)
        return api.Arc("1", "", 1, profile, turns, report, (origin_ms + shift_ms + late_ms) / 1000)

    page.goto(lab.site.replicas[0].api_url)
    layout = page.evaluate(
        "async (arcs) => (await import('/static/circle.js')).layOut(arcs)",
        msgspec.to_builtins([arc(60, 0, late_ms=2), arc(40, 30, late_ms=0)]),
    )

    def bursts_ms(ring: int, kind: str) -> list[list[int]]:
        return [[round(120 * end) for end in burst] for burst in layout["rings"][ring][kind]]

    assert layout["spanMs"] == 120
    assert bursts_ms(0, "planned") == [[0, 10], [60, 70]]
    assert bursts_ms(0, "measured") == [[2, 17], [62, 77]]
    assert bursts_ms(1, "planned") == [[30, 40], [70, 80], [110, 120]]
    assert bursts_ms(1, "measured") == [[0, 5], [30, 45], [70, 85], [110, 120]]


def test_a_jobs_page_has_its_reasons_loops_and_each_servers_log(page: Page, lab: Lab) -> None:
    visit(page, lab, "alice", "jobs/1")
    expect(page.locator(".card", has_text="Why")).to_contain_text("It takes turns")
    expect(page.locator(".card", has_text="Details")).to_contain_text("1 group of 3, in a ring")
    expect(page.get_by_role("img", name="Loop times")).to_be_visible()
    expect(page.get_by_role("img", name="Drift")).to_be_visible()
    with lab.client() as client:
        last = client.status("1").tasks[-1]
    page.get_by_label("Server").select_option(label=last.server_name)
    expect(page.locator(".log")).to_have_text(f"{MARKUP} on {last.server}")
    expect(page.locator("main img")).to_have_count(0)


def test_the_first_job_is_told_that_limits_give_it_no_latest_start(page: Page, lab: Lab) -> None:
    visit(page, lab, "alice", "jobs/3")
    expect(page.locator(".card", has_text="Details")).to_contain_text("have no time limit")
    expect(page.locator(".card", has_text="Why")).to_contain_text("It is first in the queue")


def test_a_user_is_not_shown_anothers_job(page: Page, lab: Lab) -> None:
    visit(page, lab, "bob", "jobs/1")
    expect(page.get_by_role("alert")).to_have_text("job 1 is another user's")
    for address, shown in {"": "jobs take turns", "jobs": MARKUP, "usage": "bob"}.items():
        visit(page, lab, "bob", address)
        expect(page.locator("main")).to_contain_text(shown)
        for secret in ("speech", "waiting", "alice"):
            expect(page.locator("main")).not_to_contain_text(secret)


def test_a_page_follows_the_cluster_and_says_when_it_cannot(page: Page, lab: Lab) -> None:
    visit(page, lab, "admin", "servers?show=out")
    expect(page.locator("main")).to_contain_text("no such servers")
    assert run(["drain", "server5", "--reason", "new fans", "--site", str(lab.folder)]) == 0
    expect(page.locator("tbody")).to_contain_text("new fans")
    page.context.set_offline(True)
    expect(page.get_by_role("alert")).to_contain_text("out of date")
    expect(page.locator("tbody")).to_contain_text("new fans")


def test_the_timing_switch_shows_on_the_map_and_in_the_reasons(page: Page, lab: Lab) -> None:
    site = ["--site", str(lab.folder)]
    visit(page, lab, "admin")
    assert run(["timing", "off", *site]) == 0
    expect(page.locator(".links .collides")).to_have_count(2)
    assert run(["timing", "on", *site]) == run(["timing", "off", "1", *site]) == 0
    visit(page, lab, "admin", "jobs/1")
    expect(page.locator("main")).to_contain_text("timing is switched off for this job")
    assert run(["timing", "on", "1", *site]) == 0
    expect(page.locator("main")).to_contain_text("It takes turns")


def test_an_outage_is_shown_with_its_cost(page: Page, lab: Lab, capsys) -> None:
    with lab.client() as client:
        for other in "3", "2":
            client.cancel(other)
        spec = JobSpec(("sh", "-c", "[ $HOCKET_ATTEMPT = 2 ]"), restarts=1)
        job = client.wait(client.submit(spec).job).job
    visit(page, lab, "admin", f"jobs/{job}")
    outages = page.locator(".card", has=page.get_by_role("heading", name="Outages"))
    expect(outages).to_contain_text("1 in all, for ")
    expect(outages).to_contain_text("it failed")
    assert run(["status", job, "--site", str(lab.folder)]) == 0
    shown = " ".join(capsys.readouterr().out.split())
    assert "accelerator-hours)" in shown and "when attempt 1 failed" in shown


def test_the_overview_has_the_calendar(page: Page, lab: Lab) -> None:
    site = ["--site", str(lab.folder)]
    terms = ["--maintenance", "--start", "2099-03-02T08:00", "--duration", "8h", "--reason", MARKUP]
    assert run(["reservation", "add", "tuesday", *terms, *site]) == 0
    visit(page, lab, "alice")
    calendar = page.locator(".card", has=page.get_by_role("heading", name="Calendar"))
    cells = ["tuesday", "maintenance", "2099-03-02 08:00:00", "2099-03-02 16:00:00", "6", MARKUP]
    expect(calendar.locator("td")).to_contain_text(cells)
    assert run(["reservation", "remove", "tuesday", *site]) == 0
    expect(calendar).to_have_count(0)


def test_a_stop_is_shown_with_its_reason(page: Page, lab: Lab) -> None:
    site = ["--site", str(lab.folder)]
    with lab.client() as client:
        for other in "3", "2":
            client.cancel(other)
        script = "trap 'echo the disk is full; exit 1' TERM; while :; do sleep 0.1; done"
        job = client.submit(JobSpec(("sh", "-c", script), stoppable=True, trainer="sh")).job
        eventually(lambda: client.status(job).state == "running")
        (task,) = client.status(job).tasks
    assert run(["drain", task.server_name, "--move", *site]) == 0
    visit(page, lab, "admin", f"jobs/{job}")
    stops = page.locator(".card", has=page.get_by_role("heading", name="Stops"))
    expect(stops).to_contain_text(f"{task.server_name} is being drained")
    expect(stops).to_contain_text("failed")
    expect(stops).to_contain_text("it exited with code 1")
    expect(page.get_by_text("Its last lines of output")).to_contain_text("the disk is full")


def test_a_part_s_page_leads_to_the_others_of_its_set(page: Page, lab: Lab) -> None:
    with lab.client("alice") as client:
        job = client.submit_set([JobSpec(("true",), hold=True), JobSpec(("true",))]).job
        visit(page, lab, "alice", f"jobs/{job}")
        page.locator(".card", has_text="they start together").get_by_text(f"{job}+1").click()
        expect(page.locator("h1")).to_contain_text(f"Job {job}+1")
        expect(page.locator("main")).to_contain_text(f"{job}+0 is held")
        client.cancel(job)
