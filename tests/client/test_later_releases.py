from msgspec import json, to_builtins

from hocket.client import caller
from hocket.model import routes
from hocket.model.formats import FormatMismatch
from hocket.model.spec import JobSpec
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.served import Served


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
