"""P13 lets a job fail after its save only if a restore forgot it."""

import pytest
from msgspec.structs import replace

from tests.faults.checkers.stops import stops_lose_nothing
from tests.faults.records import Window
from tests.faults.test_checkers import (
    END,
    EXIT,
    FAILED,
    RESTORE,
    SAVE,
    SIGNALLED,
    STOPPABLE,
    SUBMIT,
    changed,
    shown,
)

FORGOTTEN = shown(100.5, "failed", reason="moved, and a restore forgot what it needs to run again")
TOO_SOON = replace(FORGOTTEN, sent_s=2.8, answered_s=2.9)
SINCE_BACKUP = Window("forgettable", 0.5, 9.0)
RESTORED = [SAVE, RESTORE, SINCE_BACKUP]
BACKED_UP = [RESTORE, replace(SINCE_BACKUP, began_s=1.2)]


@pytest.mark.parametrize("faults", [RESTORED, [SAVE, SINCE_BACKUP]], ids=["restore", "recovery"])
def test_a_forgotten_job_may_fail_after_its_save(faults):
    assert not list(stops_lose_nothing(changed([SUBMIT, END], [STOPPABLE, *faults, FORGOTTEN])))


@pytest.mark.parametrize(
    ("words", "without", "added"),
    [
        ("said to have failed", [SUBMIT], [STOPPABLE, *RESTORED, FAILED]),
        ("said to have failed", [SUBMIT], [STOPPABLE, SAVE, FORGOTTEN]),
        ("said to have failed", [SUBMIT], [STOPPABLE, SAVE, *BACKED_UP, FORGOTTEN]),
        ("said to have failed", [SUBMIT], [STOPPABLE, *RESTORED, TOO_SOON]),
        ("not stoppable", [], [*RESTORED, FORGOTTEN]),
        ("while it saved", [SUBMIT, EXIT], [STOPPABLE, *RESTORED, SIGNALLED, FORGOTTEN]),
        ("cannot have forgotten", [], [*BACKED_UP, FORGOTTEN]),
        ("cannot have forgotten", [], [Window("forgettable", 0.2, 0.9), FORGOTTEN]),
    ],
)
def test_a_restore_excuses_nothing_else(words, without, added):
    assert words in "\n".join(stops_lose_nothing(changed([END, *without], added)))
