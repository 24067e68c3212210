"""What an srun on a login node makes of its deputy's output."""

import os
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from hocket.client.steps import Output
from hocket.slurm.deputy import this_caller
from hocket.slurm.login import attach_deputy


@pytest.mark.parametrize(
    ("options", "shown"),
    [({}, "one\nother\ntwo\nend"), ({"unbuffered": ""}, "one\ntother\nwo\nend")],
)
def test_another_srun_cuts_into_a_line_only_if_that_is_unbuffered(capfd, options, shown):
    def events():
        yield Output(process=0, stream="stdout", data=b"one\nt")
        os.write(1, b"other\n")
        yield Output(process=0, stream="stdout", data=b"wo\nend")
        yield SimpleNamespace(code=3)

    step = MagicMock(events=events, write=lambda *_, **__: False)
    assert attach_deputy(step, this_caller(options, has_terminal=False), options) == 3
    assert capfd.readouterr().out == shown
