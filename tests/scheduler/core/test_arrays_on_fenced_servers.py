"""After a restore, a fenced server that returns tells the ends of an array's elements too."""

import pytest
from msgspec.structs import replace

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, elements
from tests.scheduler.core.real_agents import Site

ONE = JobSpec(("train",), 8)


def ends_on_a_late_server(is_fenced):
    """Of a plain job and of an element. The backup has neither, and another element still runs."""
    site = Site()
    backup = site.back_up()
    site.end(plain := site.start(ONE, 1))
    array = site.start(replace(ONE, array="0-1"))
    for index in 0, 1:
        site.launch(f"{array}_{index}", index)
    site.end(f"{array}_1")
    site.reboot(1)
    site.restore(backup, away=[1])
    if is_fenced:
        site.fence(1)
    site.hear(1)
    return site.state_of(plain), site.state_of(f"{array}_1")


def test_an_element_keeps_its_success_on_a_server_that_reports_late():
    assert ends_on_a_late_server(is_fenced=False) == ("succeeded", "succeeded")


def test_an_element_keeps_its_success_on_a_fenced_server():
    assert ends_on_a_late_server(is_fenced=True) == ("succeeded", "succeeded")


def test_an_element_that_nobody_tells_of_is_held_until_the_fenced_server_is_removed():
    site = Site()
    backup = site.back_up()
    array = site.start(replace(ONE, array="0-1"))
    site.launch(f"{array}_0", 0)
    site.end(f"{array}_0")
    site.restore(backup, away=[1])
    site.fence(1)
    assert elements.shown(site.state, f"{array}_1").state == "held"
    site.do(commands.RemoveServer(1))
    assert site.state_of(array) == "cancelled"


@pytest.mark.parametrize("command", [commands.Cancel, commands.Release])
def test_its_user_pays_once_for_an_element_that_is_told_of_too_late(command):
    site = Site()
    array = site.start(replace(ONE, array="0-2%1"))
    backup = site.back_up()
    for index in 0, 1:
        site.launch(f"{array}_{index}", index)
        site.wait(100)
        site.end(f"{array}_{index}")
    site.reboot(1)
    site.restore(backup, away=[1])
    site.fence(1)
    assert f"{array}_1" not in site.state.jobs and site.charged_s() == 800
    site.do(command(array, "admin"))
    site.hear(1)
    site.reboot(1)
    site.settle()
    assert site.charged_s() == 1600
