"""A job's log in a real browser."""

import re
import shlex
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Page, expect

from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from tests.waiting import DEADLINE_S, eventually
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


def top_line(page: Page) -> str:
    """The line that is drawn at the top of the log's pane."""
    page.locator(".log").scroll_into_view_if_needed()
    return page.locator(".log").evaluate(r"""(pane) => {
        const { left, top } = pane.getBoundingClientRect();
        const caret = document.caretPositionFromPoint(left + 20, top + 70);
        const { offsetNode: { data }, offset } = caret;
        return data.slice(data.lastIndexOf("\n", offset - 1) + 1, data.indexOf("\n", offset));
    }""")


def scroll_to(page: Page, share: float) -> None:
    page.locator(".log").evaluate("(it, share) => it.scrollTop = share * it.scrollHeight", share)


def open_fed_job(page: Page, lab: Lab, folder: Path, restarts: int = 0) -> Callable[[str], None]:
    """Its job runs each shell command that is given to the result, in turn."""
    script = f"cd {folder}; while :; do [ -e do ] && mv do did && . ./did; sleep 0.05; done"

    def feed(command: str) -> None:
        eventually(lambda: not (folder / "do").exists())
        (folder / "next").write_text(command)
        (folder / "next").rename(folder / "do")

    with lab.client() as client:
        job = client.submit(JobSpec(("sh", "-c", script), restarts=restarts)).job
        eventually(lambda: client.status(job).state == "running")
    visit(page, lab, "admin", f"jobs/{job}")
    return feed


def test_every_line_of_a_long_log_can_be_read_in_either_direction(page: Page, lab: Lab) -> None:
    line, count = "\N{EURO SIGN}" * 30 + " {:05}", 8000
    program = f"for at in range({count}): print({line!r}.format(at))"
    job = open_ended_job(page, lab, JobSpec((sys.executable, "-X", "utf8", "-c", program)))
    text = page.locator(".log pre")
    expect(text).to_contain_text("07999")
    expect(page.get_by_text("Only a part is shown")).to_contain_text(f"logs {job} --attempt 1")

    def read_on(direction: str) -> set[str]:
        seen, button = set[str](), page.get_by_role("button", name=f"Show {direction} output")
        while True:
            seen.update((shown := text.text_content() or "").splitlines())
            if not button.count():
                return seen
            button.scroll_into_view_if_needed()
            scroll_to(page, direction == "later")
            before = top_line(page)
            button.click()
            eventually(lambda: text.text_content() != shown)
            assert top_line(page) == before

    every = set(map(line.format, range(count)))
    assert read_on("earlier") == every
    assert "07999" not in text.inner_text(), "what is kept in the page is bounded"
    page.get_by_role("button", name="End", exact=True).click()
    expect(text).to_contain_text("07999")
    page.get_by_role("button", name="Start", exact=True).click()
    expect(text).to_contain_text("00000")
    assert read_on("later") == every


def test_output_that_is_no_longer_kept_is_marked(page: Page, lab: Lab) -> None:
    spec = JobSpec(("sh", "-c", "yes $(printf %0999d 0) | head -c 90000000; echo last"))
    open_ended_job(page, lab, spec)
    expect(page.locator(".log")).to_contain_text("last")
    page.get_by_role("button", name="Start", exact=True).click()
    expect(page.locator(".log pre")).to_contain_text(re.compile(r"^\s*\[[\d,]+ bytes are not kept"))
    expect(page.get_by_text("Show earlier output")).to_have_count(0)


def test_a_growing_log_is_followed_only_while_its_end_is_in_view(
    page: Page, lab: Lab, tmp_path: Path
) -> None:
    feed, text = open_fed_job(page, lab, tmp_path, restarts=1), page.locator(".log pre")
    feed("seq -f %050g 1 1000")
    expect(text).to_contain_text("01000")
    feed("seq -f %050g 1001 9000")
    eventually(lambda: int(top_line(page)) > 8950)

    scroll_to(page, 0.5)
    reading = top_line(page)
    feed("seq -f %050g 9001 11000")
    expect(text).to_contain_text("011000")
    assert top_line(page) == reading
    feed("exit 1")
    feed("echo again")
    expect(page.get_by_role("heading", name="Outages")).to_be_visible()
    expect(page.get_by_label("Attempt").locator("option")).to_have_count(2)
    assert top_line(page) == reading

    scroll_to(page, 1)
    expect(text).to_have_text("again")
    page.evaluate("getSelection().selectAllChildren(document.querySelector('.log pre'))")
    feed("echo more")
    expect(text).to_contain_text("more")
    assert "again" in page.evaluate("getSelection().toString()")
    feed("exit 0")
    expect(page.locator(".heading .badge")).to_have_text("succeeded")


def test_a_silent_server_stops_only_its_own_log(page: Page, lab: Lab, tmp_path: Path) -> None:
    feed = open_fed_job(page, lab, tmp_path)
    feed("echo so far")
    expect(page.locator(".log")).to_have_text("so far")
    job = page.url.rpartition("/")[2]
    for agent in lab.agents:
        agent.pause()
    try:
        expect(page.get_by_text("The log cannot be read")).to_be_visible()
        expect(page.locator(".log")).to_have_text("so far")
        page.route(re.compile(r"/log\?"), lambda _: None)  # it is never answered
        page.reload()
        expect(page.get_by_text("Reading the log")).to_be_visible()
        expect(page.get_by_label(f"Cancel job {job}")).to_be_visible()
    finally:
        for agent in lab.agents:
            agent.resume()
    page.unroute_all()
    feed("echo and on; exit 0")
    expect(page.locator(".log")).to_have_text("so far and on")
    expect(page.get_by_text("The log cannot be read")).to_have_count(0)
    expect(page.locator(".heading .badge")).to_have_text("succeeded")


def test_an_earlier_attempt_is_read_from_the_server_where_it_ran(page: Page, lab: Lab) -> None:
    script = "echo try $HOCKET_ATTEMPT on server$HOCKET_SERVER; [ $HOCKET_ATTEMPT = 3 ]"
    open_ended_job(page, lab, JobSpec(("sh", "-c", script), restarts=2))
    expect(page.locator(".log")).to_contain_text("try 3")
    for attempt in "123":
        page.get_by_label("Attempt").select_option(attempt)
        expect(page.locator(".log")).to_contain_text(f"try {attempt}")
        server = page.get_by_label("Server").locator("option:checked").inner_text()
        expect(page.locator(".log")).to_have_text(f"try {attempt} on {server}")
    expect(page.get_by_text("Only a part is shown")).to_have_count(0)


def test_a_failed_job_opens_with_the_log_of_the_rank_that_failed(page: Page, lab: Lab) -> None:
    script = "[ $RANK = 0 ] || { echo broken; exit 3; }"
    open_ended_job(page, lab, JobSpec(("sh", "-c", script), 16, process_per="server", restarts=0))
    expect(page.locator(".log")).to_have_text("broken")
    expect(page.get_by_label("Server").locator("option:checked")).to_have_text(
        "rank 1, which failed"
    )
    page.get_by_label("Server").select_option("0")
    expect(page.locator(".log", has_text="broken")).to_have_count(0)


def test_so_it_does_if_that_is_rank_0(page: Page, lab: Lab, tmp_path: Path) -> None:
    first = "until [ -e said ]; do sleep 0.1; done; echo broken; exit 3"
    script = f"[ $RANK != 0 ] || {{ {first}; }}; echo sound; touch said; sleep 900"
    open_ended_job(page, lab, JobSpec(("sh", "-c", script), 2, workdir=str(tmp_path)))
    expect(page.locator(".log")).to_have_text("broken")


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
