import asyncio
import os
import shutil
from pathlib import Path

import pytest

from hocket.site.config import Site
from hocket.site.files import BadFile
from hocket.site.power import Power, PowerFailed, load_power
from hocket.site.programs import run_program

FENCE_DUMMY = shutil.which("fence_dummy", path=f"{os.environ['PATH']}:/usr/sbin")


@pytest.mark.skipif(not FENCE_DUMMY, reason="it needs Debian's fence-agents")
def test_a_standard_fence_agent_switches_off_the_server_that_is_named(tmp_path: Path) -> None:
    (tmp_path / "fencing.toml").write_text(
        f'command = ["{FENCE_DUMMY}"]\n'
        f'options = {{status_file = "{tmp_path}/{{name}}"}}\n'
        f'servers.odd = {{status_file = "{tmp_path}/elsewhere"}}\n'
    )
    power, switches = load_power(Site(tmp_path, ())), ("gpu1", "gpu2", "elsewhere")
    assert power
    for name in switches:
        (tmp_path / name).write_text("on")
    assert not asyncio.run(power.is_off("gpu1"))
    for server in "gpu1", "odd":
        asyncio.run(power.switch_off(server))
    assert [(tmp_path / name).read_text() for name in switches] == ["off", "on", "off"]


@pytest.mark.parametrize(
    ("script", "complaint"),
    [
        ("exit 0", "still on"),
        ("echo bad usage >&2; exit 2", "failed: bad usage"),
        ("grep -q action=off", "no status: it exited with code 1"),
        ("sleep 600 & wait", "did not end within"),
    ],
)
def test_a_broken_command_never_confirms_that_a_server_is_off(script: str, complaint: str) -> None:
    power = Power(("sh", "-c", script), timeout_s=0.2 if "sleep" in script else 60)
    with pytest.raises(PowerFailed, match=complaint):
        asyncio.run(power.switch_off("gpu1"))


@pytest.mark.parametrize(
    "line", ["silent_s = 1", 'options.action = "reboot"', 'options.ip = "a\\naction=on"', "x = 1"]
)
def test_a_mistake_in_the_settings_is_told(tmp_path: Path, line: str) -> None:
    (tmp_path / "fencing.toml").write_text(f'command = ["fence_ipmilan"]\n{line}\n')
    with pytest.raises(BadFile, match=r"fencing\.toml"):
        load_power(Site(tmp_path, ()))


def test_a_program_that_is_missing_or_prints_too_much_is_only_a_failure() -> None:
    code, output = asyncio.run(run_program(["no-such-program"], 60))
    assert code == 127 and "no-such-program" in output
    code, output = asyncio.run(run_program(["sh", "-c", "seq 100000; exit 3"], 60))
    assert code == 3 and output.endswith("99999 100000") and len(output) <= 4096
