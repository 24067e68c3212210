"""Silence shows nothing of a server whose credentials have expired."""

from unittest.mock import AsyncMock, patch

import pytest

from hocket.model.messages import Status
from hocket.model.resources import Machine
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.site.power import Power
from tests.scheduler.agents.test_power_commands import OFF, ON, lead
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_power_orders import order


@pytest.mark.parametrize(
    ("valid_s", "power", "state"), [(-1, ON, "silent"), (3600, ON, "fenced"), (-1, OFF, "fenced")]
)
def test_it_is_fenced_only_if_it_is_off_already(valid_s, power, state):
    site = Driver()
    machine = Machine(credentials_end_s=int(site.state.ledger.at_s + valid_s))
    site.do(commands.Reported(0, 0, Status("again", "boot", "host0", 9000, machine=machine)))
    site.place(site.submit(JobSpec(("train",), 8)), 0)
    site.do(commands.Detached(0, (0,)))
    assert ("expired" in order(site, 0, ground="stalled")) == (valid_s < 0)
    with patch.object(Power, "switch_off", AsyncMock()):
        lead(site, lambda name: power if name == "server0" else ON)
    assert site.state.servers[0].state == state
