"""A stop takes over from the guard."""

import itertools
from unittest.mock import Mock

from hocket.agent.shim.guard import Guard
from hocket.agent.shim.stop import Stop


def test_a_trainer_that_finishes_just_then_is_not_taken_for_lost() -> None:
    guard, lives = Guard(Mock(), Mock()), itertools.chain([True], itertools.repeat(False))
    trainer = Mock(is_alive=lambda: next(lives))
    guard._watched[(trainer,)] = Mock(threads={})
    stop = Mock(_children=Mock(guard=guard, failure=None))
    assert Stop._has_lifted_guard(stop, is_patient=True)
    assert stop._children.failure is None and not guard.departed()
