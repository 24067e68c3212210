from pathlib import Path

from msgspec import json, to_builtins

from hocket.client import caller
from hocket.model import routes
from hocket.model.formats import FormatMismatch
from hocket.model.spec import JobSpec
from tests.client.closed_lists import closed_lists
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.served import Served


def test_no_answer_has_a_word_or_a_field_that_a_released_client_would_refuse():
    released = json.decode(Path(__file__).with_name("closed_lists.json").read_bytes())
    today = closed_lists()
    assert {name: today.get(name) for name in released} == released


@known_bug("one unknown word spoils the whole answer")
def test_a_status_is_read_though_a_later_release_has_added_a_word(tmp_path):
    with Served(tmp_path, replicas=1) as site:
        client = site.client("alice")
        answer = to_builtins(client.status(client.submit(JobSpec(("x",), hold=True)).job))
    assert caller._decode(routes.STATUS, json.encode(answer)).state == "held"
    with the_bug(FormatMismatch):
        assert (
            caller._decode(routes.STATUS, json.encode(answer | {"holds": ["new"]})).state == "held"
        )
