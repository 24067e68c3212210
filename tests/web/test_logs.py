"""A job's log in a real browser."""

import shlex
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
    with Lab(lab_cluster(1, 2), folder, loopback=True, replicas=1) as lab:
        yield lab


def open_ended_job(page: Page, lab: Lab, spec: JobSpec) -> str:
    with lab.client() as client:
        job = client.wait(client.submit(spec).job, DEADLINE_S).job
    visit(page, lab, "admin", f"jobs/{job}")
    return job


def test_a_log_that_ends_in_one_long_line_is_shown(page: Page, lab: Lab) -> None:
    bar = r"print(*(f'{done:4} of 999 ' + '#' * 60 for done in range(1000)), sep='\r')"
    open_ended_job(page, lab, JobSpec((sys.executable, "-c", bar)))
    expect(page.locator(".log")).to_contain_text("999 of 999")


def test_a_log_that_is_cut_says_how_to_get_the_rest(page: Page, lab: Lab) -> None:
    job = open_ended_job(page, lab, JobSpec(("seq", "-f", "%050g", "2000")))
    expect(page.locator(".log")).to_contain_text("02000")
    expect(page.get_by_text("Only its end is shown")).to_contain_text(f"hocket logs {job} prints")


def test_a_later_attempts_log_says_how_to_get_the_earlier(page: Page, lab: Lab) -> None:
    script = "echo try $HOCKET_ATTEMPT; [ $HOCKET_ATTEMPT = 2 ]"
    job = open_ended_job(page, lab, JobSpec(("sh", "-c", script), restarts=1))
    expect(page.locator(".log")).to_have_text("try 2")
    expect(page.get_by_text("This is attempt 2")).to_contain_text(f"hocket logs {job} --attempt 1")
    expect(page.get_by_text("Only its end is shown")).to_have_count(0)


def test_a_failed_job_opens_with_the_log_of_the_rank_that_failed(page: Page, lab: Lab) -> None:
    script = "[ $RANK = 0 ] || { echo broken; exit 3; }"
    open_ended_job(page, lab, JobSpec(("sh", "-c", script), 16, process_per="server", restarts=0))
    expect(page.locator(".log")).to_have_text("broken")
    expect(page.locator("option:checked")).to_have_text("rank 1, which failed")
    page.get_by_label("Server").select_option("0")
    expect(page.locator(".log", has_text="broken")).to_have_count(0)


def test_the_selector_names_the_log_that_is_shown_after_going_back(page: Page, lab: Lab) -> None:
    open_ended_job(page, lab, JobSpec(("sh", "-c", "echo of $RANK"), 16, process_per="server"))
    for node_rank in "10":
        page.get_by_label("Server").select_option(node_rank)
        expect(page.locator(".log")).to_have_text(f"of {node_rank}")
    page.go_back()
    expect(page.locator(".log")).to_have_text("of 1")
    expect(page.get_by_label("Server")).to_have_value("1")


def test_a_progress_bar_is_shown_in_its_last_state(page: Page, lab: Lab) -> None:
    bar = r"\033]0;title\007\033[?25l10%%\r\033[2K50%%\r100%%\033(B\033[?25h\r\nsaved |\b/\bit\n"
    open_ended_job(page, lab, JobSpec(("printf", bar)))
    assert page.locator(".log pre").text_content() == "100%\nsaved it\n"


def test_a_command_is_shown_as_a_shell_would_take_it(page: Page, lab: Lab) -> None:
    command = "sh", "-c", "echo 'two  spaces'\necho $0", "", "--rate=0.1"
    open_ended_job(page, lab, JobSpec(command))
    assert page.locator(".facts code").first.inner_text() == shlex.join(command)
