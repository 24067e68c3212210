"""`hocket check-nvidia` fails whatever the driver calls unfit, and passes a sound GPU."""

import click
import pytest

from hocket.cli.checks import check_nvidia
from tests.agent.fake_nvidia import report

WIDTH = "pci/pci_gpu_link_info/link_widths/current_link_width"
NO_FABRIC = {"fabric/state": "N/A", "fabric/status": "N/A"}


@pytest.fixture
def check(nvidia, capsys):
    """Gives the exit code and the output, for a server of two GPUs."""

    def check(output, code=0):
        nvidia.says(output, code)
        with pytest.raises(click.exceptions.Exit) as exit:
            check_nvidia(2)
        return exit.value.exit_code, capsys.readouterr().out.strip()

    return check


@pytest.mark.parametrize(
    ("field", "value", "words"),
    [
        ("temperature/gpu_temp", "Unknown Error", "does not answer"),
        ("clocks/sm_clock", "GPU is lost", "does not answer"),
        ("utilization/gpu_util", "[GPU requires reset]", "does not answer"),
        ("gpu_recovery_action", "Drain P2P", "Drain P2P"),
        ("gpu_reset_status/reset_required", "Yes", "needs a reset"),
        ("gpu_reset_status/drain_and_reset_recommended", "Yes", "needs a reset"),
        ("ecc_errors/unrepairable_memory", "Yes", "cannot be repaired"),
        ("ecc_errors/channel_repair_pending", "Yes", "repair memory"),
        ("ecc_errors/tpc_repair_pending", "Yes", "repair memory"),
        ("ecc_errors/aggregate/sram_threshold_exceeded", "Yes", "SRAM"),
        ("ecc_errors/volatile/dram_uncorrectable", "20", "uncorrectable"),
        ("ecc_errors/volatile/double_bit/total", "1", "uncorrectable"),
        ("remapped_rows/remapped_row_failure", "Yes", "spare memory rows"),
        ("remapped_rows/remapped_row_pending", "Yes", "repair memory"),
        ("remapped_banks/bank_remapper_pending", "Yes", "repair memory"),
        ("retired_pages/pending_blacklist", "Yes", "repair memory"),
        ("fabric/state", "In Progress", "nvidia-fabricmanager"),
        ("fabric/state", "Not Started", "nvidia-fabricmanager"),
        ("fabric/status", "Insufficient Resources", "Insufficient Resources"),
        ("fabric/health/summary", "Limited Capacity", "Limited Capacity"),
        ("fabric/health/bandwidth", "Degraded", "degraded"),
        ("fabric/health/route_unhealthy", "True", "route"),
        ("fabric/health/incorrect_configuration", "No Partition", "No Partition"),
        ("mig_mode/current_mig", "Enabled", "MIG"),
        ("compute_mode", "Prohibited", "Prohibited"),
        ("clocks_event_reasons/clocks_event_reason_hw_thermal_slowdown", "Active", "too hot"),
        ("clocks_event_reasons/clocks_event_reason_hw_power_brake_slowdown", "Active", "brake"),
        ("clocks_throttle_reasons/clocks_throttle_reason_hw_slowdown", "Active", "slowed down"),
        (WIDTH, "4x", "4x of 16x"),
    ],
)
def test_an_unfit_gpu_is_named(check, field, value, words):
    code, said = check(report([0, 1], {field: value}))
    assert code == 1 and said.startswith("GPU 1 (00000000:A1:00.0)") and words in said


@pytest.mark.parametrize(
    "fields",
    [
        {},
        NO_FABRIC | {"product_name": "NVIDIA L40S", WIDTH: "8x"},
        {"product_name": "NVIDIA GB200", "c2c_mode": "Enabled", WIDTH: "1x"},
        {"fabric/state": "Not Supported", "fabric/health/summary": "N/A"},
        {"fabric/health/summary": "Healthy", "fabric/health/incorrect_configuration": "None"},
        {"gpu_reset_status/reset_required": "Requested functionality has been deprecated"},
        {"compute_mode": "Exclusive_Process", "persistence_mode": "Disabled"},
        {"fan_speed": "Unknown Error", "remapped_rows/remapped_row_unc": "1"},
        {"processes/process_info/process_name": "GPU is lost & <found"},
    ],
)
def test_a_sound_gpu_passes(check, fields):
    unescaped = report([0, 1], fields).replace("&amp; &lt;", "& <")
    assert check(unescaped) == (0, "No GPU reports a fault.")


@pytest.mark.parametrize(
    ("output", "code", "words"),
    [
        (report([0]), 0, "it has 1 GPU, and the cluster file says 2"),
        (report([]), 0, "lists no GPU"),
        ("No devices were found", 6, "exited with code 6: No devices were found"),
        (report([0, 1]) + "\nWARNING: infoROM is corrupted", 14, "14: WARNING: infoROM"),
        (report([0, 1]).replace("</gpu>", "", 1), 0, "cannot read the report"),
    ],
    ids=["one missing", "none", "no driver", "infoROM", "garbled"],
)
def test_a_missing_gpu_or_a_failing_driver_fails(check, output, code, words):
    code, said = check(output, code)
    assert code == 1 and words in said


def give_switches(proc):
    """On a host whose processes are all visible."""
    (proc / "driver/nvidia-nvswitch/devices/0000:c4:00.0").mkdir(parents=True)
    (proc / "2").mkdir()
    (proc / "2/comm").write_text("kthreadd\n")


def test_nvswitches_need_their_manager_even_if_no_gpu_says_so(check, tmp_path):
    of_a100s = report([0, 1]).replace("Completed", "N/A").replace("Success", "N/A")
    give_switches(tmp_path / "proc")
    assert check(of_a100s) == (1, "it has NVSwitches, and nvidia-fabricmanager is not running")
    (tmp_path / "proc/7").mkdir()
    (tmp_path / "proc/7/comm").write_text("nv-fabricmanage\n")
    assert check(of_a100s)[0] == 0


def test_gpus_that_once_joined_the_fabric_still_need_its_manager(check, tmp_path):
    assert check(report([0, 1]))[0] == 0  # a tray has no switches of its own
    give_switches(tmp_path / "proc")
    assert "nvidia-fabricmanager is not running" in check(report([0, 1]))[1]
