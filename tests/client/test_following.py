"""Reading and following a log, against scripted answers."""

import ssl
from itertools import islice
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import pytest

from hocket.client import Client, Unavailable
from hocket.client.caller import Caller
from hocket.model.api import LogPage

OUTAGE = Unavailable("unavailable", "no replica could serve this")
RUNNING = SimpleNamespace(state="running", attempt=1)
SUCCEEDED = SimpleNamespace(state="succeeded", attempt=1)
RESTARTED = SimpleNamespace(state="succeeded", attempt=2)


def follow(*answers: object) -> list[bytes]:
    with patch.object(Caller, "call", side_effect=answers):
        client = Client(["https://replica:1"], ssl.create_default_context())
        return [page.data for page in client.follow_log("1")]


def last_page(attempt: int, data: bytes) -> LogPage:
    return LogPage(attempt, data, 0, len(data), len(data), complete=True)


def test_a_job_that_ends_while_the_scheduler_is_away_is_followed_to_its_end() -> None:
    assert follow(RUNNING, OUTAGE, SUCCEEDED, last_page(1, b"end"), SUCCEEDED) == [b"end"]


def test_a_restart_while_the_scheduler_is_away_costs_no_output() -> None:
    first, second = last_page(1, b"first"), last_page(2, b"second")
    assert follow(RUNNING, OUTAGE, RESTARTED, first, RESTARTED, second) == [b"first", b"second"]


def test_a_log_that_stays_out_of_reach_is_given_up() -> None:
    with pytest.raises(Unavailable):
        follow(RUNNING, OUTAGE, SUCCEEDED, OUTAGE, SUCCEEDED)


def test_an_attempt_that_is_given_up_leaves_a_page_that_says_so() -> None:
    answers = RUNNING, OUTAGE, RESTARTED, OUTAGE, RESTARTED, RESTARTED, last_page(2, b"second")
    with patch.object(Caller, "call", side_effect=answers):
        pages = Client(["https://replica:1"], ssl.create_default_context()).follow_log("1")
        assert [(page.attempt, page.missing) for page in pages] == [(1, True), (2, False)]


def test_reading_ends_where_the_log_did_when_it_was_asked_for() -> None:
    answers = LogPage(1, b"ab", 0, 2, 3, complete=False), LogPage(1, b"c", 2, 3, 9, complete=False)
    with patch.object(Caller, "call", side_effect=answers) as call:
        pages = Client(["https://replica:1"], ssl.create_default_context()).read_log("1")
        assert tuple(pages) == answers
    assert call.call_args.args[1].limit_bytes == 1


@pytest.mark.parametrize("first", [1, 1_800_000_000_001], ids=["one restore", "two"])
def test_a_released_job_is_followed_from_its_first_attempt_since_the_restore(first: int) -> None:
    released = 1_800_003_600_000

    def follow_attempt(_: Client, job: str, node_rank: int, attempt: int, *__: object) -> Any:
        return [last_page(attempt, b"")]

    answers = [SimpleNamespace(state="running", attempt=first)]
    answers += [SimpleNamespace(state="succeeded", attempt=released + 2)]
    with (
        patch.object(Caller, "call", side_effect=answers),
        patch.object(Client, "_follow_attempt", follow_attempt),
    ):
        pages = Client(["https://replica:1"], ssl.create_default_context()).follow_log("1")
        followed = [page.attempt for page in islice(pages, 9)]
    assert followed == [first, first + 1, released + 1, released + 2]
