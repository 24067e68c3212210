"""No command's JSON has a character that could steer a terminal."""

import json

import pytest

from hocket.cli.log_pages import print_log
from hocket.cli.output import print_json
from hocket.model.api import LogPage
from hocket.slurm.json_form import print_document

TEXT = "é\x1b\x7f\x9b2J\u202e\U000e0001"


@pytest.mark.parametrize(
    "show",
    [
        print_json,
        print_document,
        lambda fields: print_log([_page(fields["text"].encode())], as_json=True),
    ],
    ids=["hocket", "slurm", "logs"],
)
def test_another_users_text_is_escaped_and_reads_back_the_same(show, capfd):
    show({"text": TEXT})
    printed = capfd.readouterr().out
    assert printed.replace("\n", "").isprintable() and "é" in printed
    assert json.loads(printed)["text"] == TEXT


def _page(data):
    return LogPage(1, data, 0, len(data), len(data), True)
