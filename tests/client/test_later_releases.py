from pathlib import Path

import pytest
from msgspec import json, to_builtins

from hocket.client import caller
from hocket.client.endpoint import _problem
from hocket.client.later_words import opened
from hocket.model import routes
from hocket.model.formats import FormatMismatch
from hocket.model.spec import JobSpec
from tests.client.closed_lists import closed_lists
from tests.scheduler.served import Served


def test_no_answer_has_a_word_or_a_field_that_a_released_client_would_refuse():
    released = json.decode(Path(__file__).with_name("closed_lists.json").read_bytes())
    today = closed_lists(opened)
    assert {name: today.get(name) for name in released} == released


def test_a_status_is_read_though_a_later_release_has_added_a_word(tmp_path):
    with Served(tmp_path, replicas=1) as site:
        client = site.client("alice")
        answer = to_builtins(client.status(client.submit(JobSpec(("x",), hold=True)).job))
    assert caller._decode(routes.STATUS, json.encode(answer)).state == "held"
    later = answer | {"holds": ["new"], "spec": answer["spec"] | {"pattern": "new", "more": 1}}
    status = caller._decode(routes.STATUS, json.encode(later))
    assert (status.state, status.holds, status.spec.command) == ("held", ("new",), ("x",))
    assert isinstance(status.spec, JobSpec)
    for wrong in {"state": "new"}, {"holds": [1]}:  # a wait could not tell if that state is final
        with pytest.raises(FormatMismatch):
            caller._decode(routes.STATUS, json.encode(later | wrong))


def test_in_any_answer_only_states_and_tags_are_closed():
    lists = closed_lists(opened)
    assert {name.partition(".")[2] for name in lists} == {"state", "stream", "type"}


def test_an_error_with_a_later_code_keeps_its_message():
    problem = _problem(409, b'{"code": "over_budget", "message": "ask for more", "left": 0}')
    assert (problem.code, problem.message) == ("over_budget", "ask for more")
