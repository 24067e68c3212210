"""What a trainer has open as it is stopped: logs are no evidence, and other files are named."""

import pytest

from tests.agent.shim.ends import python
from tests.agent.shim.test_whole_saves import LOOP

ONLY_LOGS = """
import signal, sys, time
history = open("saves/history", "a", buffering=1) if {} else sys.stdout
signal.signal(signal.SIGTERM, lambda *_: sys.exit(print("bye", file=history)))
open("ready", "w"), time.sleep(600)
"""


@pytest.mark.parametrize("way", ["{}", "{} >saves/output", "{} | tee 'saves/out[0]'"])
def test_a_log_with_an_unusual_name_is_no_save(start, way):
    trainer = way.format(python(ONLY_LOGS.format(way == "{}")))
    end = start(f"mkdir saves; {trainer}; publish").stop()
    assert (end.save, end.checkpoint_changed) == ("in_time", False)


def test_but_one_that_the_handler_puts_in_place_is(start):
    renames = ONLY_LOGS.replace(
        'print("bye", file=history)', '__import__("os").rename(history.name, "saves/part-1")'
    )
    assert start(f"mkdir saves; {python(renames.format(True))}; publish").saves()


def test_a_file_that_may_lack_its_ending_is_named_in_the_log(start):
    files = "files = open('list.json', 'w'), open('history', 'a'), open('lock', 'w')\n"
    job = start(python(f"{files}files[0].write('['), files[1].write('1'){LOOP}"))
    job.stop()
    assert "/list.json: still open" in job.log and "history" not in job.log
