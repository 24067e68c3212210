"""A process that has a `SaveSignal`, and forks."""

import subprocess
import sys

from tests.waiting import DEADLINE_S

# The first child is signalled before it has run any of its own code.
FORKS = """
import os, signal
os.register_at_fork(after_in_child=lambda: is_early and os.kill(os.getpid(), signal.SIGTERM))
from hocket.gate.saving import SaveSignal
SaveSignal()
time_to_save = SaveSignal()
for is_early in True, False:
    if os.fork() == 0:
        is_early or signal.raise_signal(signal.SIGTERM)
        os._exit(0)
    assert os.waitstatus_to_exitcode(os.wait()[1]) == -signal.SIGTERM, is_early
assert not time_to_save()
signal.raise_signal(signal.SIGTERM)
assert time_to_save()
"""


def test_a_child_can_be_terminated() -> None:
    subprocess.run([sys.executable, "-c", FORKS], check=True, timeout=DEADLINE_S)


TRAINS_IN_A_FORK = """
import os, signal
from hocket.gate.saving import SaveSignal
time_to_save = SaveSignal()
if os.fork() == 0:
    assert not time_to_save()
    signal.raise_signal(signal.SIGTERM)
    os._exit(0 if time_to_save() else 1)
assert os.wait()[1] == 0
"""


def test_a_child_that_asks_when_to_save_is_told() -> None:
    subprocess.run([sys.executable, "-c", TRAINS_IN_A_FORK], check=True, timeout=DEADLINE_S)
