"""Python's global generator belongs to the program, which may have seeded it."""

import random
import re
from pathlib import Path
from unittest.mock import Mock

import pytest

import hocket
from hocket.client import Unavailable
from hocket.client.caller import Caller
from hocket.model import routes
from hocket.model.api import Problem
from hocket.model.steps import SignalStep


def test_a_client_that_keeps_trying_draws_nothing_from_it():
    before = random.getstate()
    replica = Mock(address="away", **{"ask.return_value": Problem("unavailable", "it is away")})
    while replica.ask.call_count < 3:  # so it has paused
        replica.reset_mock()
        with pytest.raises(Unavailable):
            Caller([replica] * 2).call(
                routes.SIGNAL_STEP, SignalStep(attempt=1), 0.5, job=1, step=1
            )
    assert random.getstate() == before


def test_only_programs_of_our_own_and_the_keeper_of_its_state_use_it():
    draws = [name for name in random.__all__ if name.islower() and name != "getstate"]
    use = re.compile(rf"(?<![\w.])random\.({'|'.join(draws)})\b|from random import [a-z]")
    root = Path(hocket.__file__).parent
    files = [
        it
        for part in ("client", "gate", "model", "site", "slurm")
        for it in root.glob(f"{part}/**/*.py")
    ]
    assert [it for it in files if use.search(it.read_text())] == [root / "gate/draws.py"]
