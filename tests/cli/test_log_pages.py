import json
from unittest.mock import Mock

from hocket.cli.log_pages import print_log


def test_half_a_letter_is_shown_in_the_attempt_that_printed_it(capsysbinary):
    fields = {"offset": 0, "next_offset": 2, "data": b"a\xc3"}
    print_log([Mock(attempt=attempt, **fields) for attempt in (1, 2)], as_json=True)
    texts = {1: "", 2: ""}
    for part in map(json.loads, capsysbinary.readouterr().out.splitlines()):
        texts[part["attempt"]] += part["text"]
    assert texts == {1: "a\ufffd", 2: "a\ufffd"}
