"""Health checks: when they run, and what the one for NVIDIA accelerators finds."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.agent.checks import nvidia
from hocket.agent.core.events import (
    CheckHealth,
    HealthCheckDue,
    HealthChecked,
    StartTask,
    TaskGone,
    TaskId,
    TaskStarted,
)
from hocket.agent.core.state import AgentState
from hocket.model.messages import NOT_CHECKED_YET, TaskStatus
from tests.agent.core.test_state import DONE, ONE, desired, feed, status
from tests.agent.launches import launch

PASSED = HealthChecked("")


@pytest.fixture
def state() -> AgentState:
    return AgentState("boot", "here", 29_500, checks_health=True)


def test_nothing_starts_until_the_first_check_has_passed(state: AgentState) -> None:
    first = replace(desired(1, launch()), accelerators=8)
    assert feed(state, first) == [CheckHealth(8), replace(status(), problem=NOT_CHECKED_YET)]
    assert feed(state, HealthChecked("no fan")) == [
        replace(status(), problem="health check: no fan")
    ]
    assert feed(state, HealthCheckDue()) == [CheckHealth(8)]
    assert feed(state, HealthCheckDue()) == []
    assert feed(state, PASSED) == [StartTask(launch()), CheckHealth(8), status()]


def test_an_exit_is_reported_with_the_result_of_a_check_that_began_after_it(
    state: AgentState,
) -> None:
    feed(state, desired(1, launch()), PASSED, TaskStarted(TaskId("1", 1)), HealthCheckDue())
    assert feed(state, TaskGone(ONE, DONE)) == []
    assert feed(state, PASSED) == [CheckHealth(0)]
    gone = status(TaskStatus("1", 1, DONE))
    assert feed(state, HealthChecked("ECC")) == [replace(gone, problem="health check: ECC")]


SOUND = """
<gpu id="00000000:19:00.0">
  <gpu_reset_status><reset_required>No</reset_required></gpu_reset_status>
  <gpu_recovery_action>None</gpu_recovery_action>
  <clocks_event_reasons>
    <clocks_event_reason_sw_power_cap>Active</clocks_event_reason_sw_power_cap>
    <clocks_event_reason_hw_thermal_slowdown>Not Active</clocks_event_reason_hw_thermal_slowdown>
  </clocks_event_reasons>
  <ecc_errors>
    <volatile>
      <dram_correctable>7</dram_correctable>
      <sram_uncorrectable_parity>N/A</sram_uncorrectable_parity>
      <dram_uncorrectable>0</dram_uncorrectable>
    </volatile>
    <aggregate><dram_uncorrectable>3</dram_uncorrectable></aggregate>
  </ecc_errors>
  <remapped_rows><remapped_row_failure>No</remapped_row_failure></remapped_rows>
  <temperature><gpu_temp>41 C</gpu_temp></temperature>
</gpu>"""


def report(*gpus: str) -> str:
    head = '<?xml version="1.0" ?>\n<!DOCTYPE nvidia_smi_log SYSTEM "nvsmi_device_v12.dtd">\n'
    return f"{head}<nvidia_smi_log>{''.join(gpus)}</nvidia_smi_log>"


@pytest.mark.parametrize(
    ("sound", "broken", "words"),
    [
        ("required>No", "required>Yes", "needs a reset"),
        (">None<", ">Drain and Reset<", "Drain and Reset"),
        ("Not Active", "Active", "too hot"),
        ("uncorrectable>0", "uncorrectable>2", "2 uncorrectable memory errors"),
        ("failure>No", "failure>Yes", "spare memory rows"),
        ("41 C", "GPU is lost", "does not answer"),
    ],
)
def test_a_faulty_gpu_is_named(sound: str, broken: str, words: str) -> None:
    (problem,) = nvidia.problems(report(SOUND, SOUND.replace(sound, broken)), 2)
    assert problem.startswith("GPU 1 (00000000:19:00.0)") and words in problem


def test_a_missing_gpu_or_driver_fails_the_check(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert list(nvidia.problems(report(SOUND), 8)) == ["it has 1 GPU, and the cluster file says 8"]
    monkeypatch.setenv("PATH", str(tmp_path))
    assert "cannot run nvidia-smi" in nvidia.check(8)[0]
    (tmp_path / "nvidia-smi").write_text("#!/bin/sh\necho No devices were found; exit 6")
    (tmp_path / "nvidia-smi").chmod(0o755)
    assert nvidia.check(8) == ["nvidia-smi exited with code 6: No devices were found"]
