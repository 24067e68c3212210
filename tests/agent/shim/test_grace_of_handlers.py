"""How a forced end shares its grace between a trainer's handler and `--after-save`."""

from collections import defaultdict
from unittest.mock import MagicMock, Mock

import pytest

from hocket.agent.shim import ending, waiting
from tests.known_bugs import known_bug, the_bug

GRACE_S = 90.0


@pytest.fixture
def cancel(monkeypatch):
    """On simulated time, with a handler that does not touch the command's paths while it runs.

    It returns whether the handler has left by itself, and the seconds that the command was given.
    """
    slept, outcome = [0.0], []
    monkeypatch.setattr(waiting, "_unpaused_s", lambda: sum(slept))
    monkeypatch.setattr(waiting, "await_signal", lambda _: slept.append(1.0))
    for name in "AfterSave", "Freezer", "Saves", "WindingUp":
        monkeypatch.setattr(ending, name, MagicMock())

    def cancel(handler_s):
        orders = defaultdict(lambda: None, grace_s=GRACE_S, warning_signal=15)
        children, steps = MagicMock(), MagicMock()
        steps.peers.__bool__.return_value = False
        end = ending.Ending(orders, children, steps, MagicMock(), Mock())
        end.held = Mock(asked=[], told=[], members=[], compressors=[])
        ending.WindingUp().warn_all = lambda _: outcome.append(
            end.waiting.until(lambda: sum(slept) >= handler_s)
        )
        end.after_save.run = lambda _: outcome.append(end.waiting.left_s) or ending.Kept()
        end.end(must_save=False)
        return outcome

    return cancel


def test_a_handler_that_writes_a_draft_or_awaits_a_peer_has_the_whole_grace(cancel):
    assert cancel(handler_s=GRACE_S - 5) == [True, 5]


@known_bug("it looks the same as one that is saving elsewhere")
def test_a_handler_that_stays_and_saves_nothing_leaves_time_for_the_copy(cancel):
    has_left, for_copy_s = cancel(handler_s=2 * GRACE_S)
    assert not has_left
    with the_bug():
        assert for_copy_s > GRACE_S / 10
