"""Finding and cancelling jobs in a real browser, on a cluster that one job fills."""

import re
from collections.abc import Iterator

import pytest
from msgspec import to_builtins
from playwright.sync_api import Browser, Dialog, Page, expect

from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import routes
from hocket.model.sharing import FairShareSettings, WaitsQuery
from tests.waiting import eventually
from tests.web.visiting import visit


@pytest.fixture(scope="module")
def lab(browser: Browser, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("web") / "site"
    with Lab(lab_cluster(1, 1), folder, loopback=True, replicas=1, users=["alice", "bob"]) as lab:
        with lab.client("alice") as alice, lab.client("bob") as bob:
            alice.submit(JobSpec(("sleep", "900"), 8, "Whisper", "server", time_limit_s=3600))
            eventually(lambda: alice.status("1").state == "running")
            alice.submit(JobSpec(("python", "Tune.py"), 8, tenant="speech", time_limit_s=600))
            bob.submit(JobSpec(("true",), 8, "tuned", tenant="speech", hold=True))
            bob.submit(JobSpec(("true",), 8, "sweep", array="1-300"))
        yield lab


def expect_jobs(page: Page, *jobs: str) -> None:
    expect(page.locator("tbody td:first-child")).to_have_text(jobs)


def look_for(page: Page, field: str, text: str) -> None:
    page.get_by_label(field).fill(text)
    page.get_by_label(field).press("Enter")


def test_jobs_are_found_by_name_command_number_user_and_tenant(page: Page, lab: Lab) -> None:
    visit(page, lab, "admin", "jobs")
    expect_jobs(page, "4", "3", "2", "1")
    look_for(page, "Search", "tune")
    expect_jobs(page, "3", "2")
    look_for(page, "User", "alice")
    expect_jobs(page, "2")
    page.get_by_text("Clear").click()
    expect(page.get_by_label("Search")).to_have_value("")
    look_for(page, "Search", "1")
    expect_jobs(page, "1")
    page.go_back()
    page.get_by_role("link", name="speech").first.click()
    expect_jobs(page, "3", "2")
    look_for(page, "Tenant", "no such name")
    expect(page.locator(".empty")).to_contain_text("cannot be looked for")
    look_for(page, "Tenant", "default")
    expect_jobs(page, "4", "1")


def test_an_idle_job_has_a_badge_and_a_filter(page: Page, lab: Lab) -> None:
    with lab.client("alice") as alice:
        job = to_builtins(alice.status("1")) | {"unused_accelerators": 7}
    answer = {"jobs": [job], "more": False}
    page.route(re.compile("idle=true"), lambda route: route.fulfill(json=answer))
    visit(page, lab, "alice", "jobs")
    page.get_by_role("link", name="Idle", exact=True).click()
    expect_jobs(page, "1")
    expect(page.locator("tbody .badge")).to_have_text(["running", "idle"])
    expect(page.locator("tbody")).to_contain_text("7 accelerators unused")


def test_a_search_finds_no_job_of_another_user(page: Page, lab: Lab) -> None:
    visit(page, lab, "bob", "jobs?search=tune")
    expect_jobs(page, "3")
    visit(page, lab, "bob", "jobs?user=alice")
    expect(page.locator(".empty")).to_contain_text("only an operator")


def test_what_is_being_typed_outlasts_a_refresh(page: Page, lab: Lab) -> None:
    visit(page, lab, "admin", "jobs")
    page.get_by_label("Search").press_sequentially("whis")
    time_shown = page.locator("tbody tr:last-child .number").nth(2)
    expect(time_shown).not_to_have_text(time_shown.inner_text())
    page.keyboard.type("per\n")
    expect_jobs(page, "1")
    expect(page.get_by_label("Search")).to_have_value("whisper")


def test_an_array_is_one_line_that_leads_to_its_elements(page: Page, lab: Lab) -> None:
    visit(page, lab, "bob")
    expect(page.locator(".card", has_text="Longest").locator("td:first-child")).to_have_text(["4"])
    visit(page, lab, "bob", "jobs")
    page.get_by_role("link", name="300 queued").click()
    expect(page.locator("tbody tr")).to_have_count(100)
    page.get_by_role("link", name="4_300").click()
    expect(page.locator(".card", has_text="Details")).to_contain_text("Element of4")
    visit(page, lab, "bob", "jobs/4")
    expect(page.locator(".card", has_text="Details")).to_contain_text("1-300: 300 queued")
    visit(page, lab, "bob", "jobs/3")
    expect(page.locator(".card", has_text="Details")).to_contain_text("Held byits user")


def test_estimated_starts_and_shares_are_shown(page: Page, lab: Lab) -> None:
    with lab.client() as client:
        client.call(routes.FAIR_SHARE, FairShareSettings(on=True))
        eventually(lambda: "2" in client.estimated_starts())
    visit(page, lab, "alice", "jobs?state=queued")
    expect(page.get_by_role("cell", name=re.compile(r"^in \d+[mhd]$"))).to_be_visible()
    visit(page, lab, "alice", "usage")
    expect(page.locator(".card", has_text="Fair share")).to_contain_text("100.0%")


def test_the_overview_draws_goodput_and_the_queue_over_time(page: Page, lab: Lab) -> None:
    with lab.client() as client:
        eventually(lambda: client.trends()[-1].queued_jobs > 100)
    visit(page, lab, "alice")
    queue = page.get_by_role("img", name="The queue over time")
    expect(queue).to_contain_text("100 jobs")
    for shape in queue.locator(".queued"), page.locator("polygon.not_measured"):  # all sleep
        box = shape.bounding_box()
        assert box and box["width"] > 100 and box["height"] > 10


def test_a_job_is_cancelled_only_if_that_is_confirmed(page: Page, lab: Lab) -> None:
    def refuse(dialog: Dialog) -> None:
        asked.append(dialog.message)
        dialog.dismiss()

    asked: list[str] = []
    with lab.client("alice") as alice:
        kept, unwanted = (alice.submit(JobSpec(("true",), 8, name)).job for name in ("a", "b"))
        visit(page, lab, "alice", "jobs")
        page.once("dialog", refuse)
        with page.expect_event("dialog"):
            page.get_by_label(f"Cancel job {kept}").click()
        page.once("dialog", Dialog.accept)
        page.get_by_label(f"Cancel job {unwanted}").click()
        expect_jobs(page, kept, "2", "1")
        assert asked == [f"Cancel job {kept} (a) of alice?"]

        visit(page, lab, "admin", f"jobs/{kept}")
        page.once("dialog", Dialog.accept)
        page.get_by_text("Cancel", exact=True).click()
        expect(page.locator(".heading .badge")).to_have_text("cancelled")
        assert "admin" in alice.status(kept).reason


def test_the_question_names_all_that_would_end(page: Page, lab: Lab) -> None:
    spec = JobSpec(("true",), 1)
    with lab.client("alice") as alice:
        job = alice.submit_set([JobSpec(("true",), 1, hold=True), spec]).job
        doomed, spared = (
            alice.submit(JobSpec(("true",), 1, dependency=f"{after}:{job}", hold=True)).job
            for after in ("afterok", "afterany")
        )
        visit(page, lab, "alice", "jobs")
        page.once("dialog", Dialog.accept)
        with page.expect_event("dialog") as asked:
            page.get_by_label(f"Cancel job {job}+1").click()
        assert asked.value.message.endswith(f"alice? That also cancels {job}+0, {doomed}.")
        assert alice.wait(doomed, 60).state == "cancelled" and not alice.status(spared).cancelled
        alice.cancel(spared)


def test_another_sites_page_cannot_cancel_a_job(browser: Browser, lab: Lab) -> None:
    """The browser is signed in, and even holds the user's certificate."""
    home, pem = lab.site.replicas[0].api_url, lab.site.credentials_file(lab.site.person("alice"))
    cancel, other_site = f"{home}/v1/jobs/2/cancel", "http://127.0.0.1:9999/"
    with browser.new_context(
        ignore_https_errors=True,
        client_certificates=[{"origin": home, "certPath": pem, "keyPath": pem}],
    ) as context:
        page = context.new_page()
        visit(page, lab, "alice")
        page.goto(f"{home}/v1/whoami")
        expect(page.locator("body")).to_contain_text("alice")

        form = f"<form method=post action={cancel}><button>Win a prize</button></form>"
        page.route(other_site, lambda route: route.fulfill(body=form, content_type="text/html"))
        page.goto(other_site)
        with page.expect_response(cancel) as answer:
            page.evaluate(
                "url => fetch(url, {method: 'POST', mode: 'no-cors', credentials: 'include'})",
                cancel,
            )
        assert answer.value.status == 401
        page.get_by_text("Win a prize").click()
        expect(page.locator("body")).to_contain_text("a web page must show a token")
    with lab.client() as client:
        assert client.status("2").state == "queued"


def test_the_list_shows_the_time_left_and_why_jobs_wait(page: Page, lab: Lab) -> None:
    with lab.client("alice") as alice, lab.client("bob") as bob:
        job = alice.submit(JobSpec(("true",), 8, "last", array="1-2")).job
        assert not bob.call(routes.WAITS, WaitsQuery(job)).phrases
    visit(page, lab, "alice", "jobs")
    expect(page.locator("tbody tr").first).to_contain_text("2 queued; waits for room")
    column = page.locator("th").all_text_contents().index("Time left")
    expect(page.locator("tbody tr:last-child td").nth(column)).to_have_text(
        re.compile(r"\d\dm\d\ds")
    )


def test_a_job_without_gpus_is_shown_with_its_cores(page: Page, lab: Lab) -> None:
    with lab.client("alice") as alice:
        job = alice.submit(JobSpec(("sleep", "900"), 0, "shard")).job
        eventually(lambda: alice.status(job).state == "running")
    visit(page, lab, "alice", "jobs")
    expect(page.locator("tbody tr").first).to_contain_text("shard")
    page.get_by_role("link", name=job, exact=True).click()
    expect(page.locator("main")).to_contain_text("1 core")
    expect(page.locator("main")).not_to_contain_text(re.compile("NaN|undefined|Infinity|null"))
    page.get_by_role("link", name="Servers", exact=True).click()
    expect(page.get_by_text("Busy cores")).to_be_visible()
    column = page.locator("th").all_text_contents().index("Busy cores")
    assert int(page.locator("tbody tr td").nth(column).inner_text()) >= 1


def test_the_time_limit_of_a_job_at_half_its_size_is_twice_as_long(page: Page, lab: Lab) -> None:
    with lab.client("alice") as alice:
        why = to_builtins(alice.why("1"))
    why["job"]["spec"] |= {"accelerators": 16, "min_accelerators": 8}
    page.route(re.compile("/v1/jobs/1/why"), lambda route: route.fulfill(json=why))
    visit(page, lab, "alice", "jobs/1")
    expect(page.locator("main")).to_contain_text(re.compile(r"Time limit\s*2h00m"))
