"""A slot is one real GPU, and a server whose GPUs are missing or unfit takes no jobs."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from hocket.agent.executor.devices import LAB_VARIABLE, find_devices
from hocket.model.errors import HocketError
from tests.agent.fake_nvidia import STAND_INS, uuid
from tests.agent.launches import launch


@pytest.fixture
def find(nvidia, tmp_path):
    """The devices that a new agent finds."""
    return lambda hides=False, patterns=None: find_devices(patterns, tmp_path / "gpus", hides)


def check(devices, slots, is_idle=False):
    return asyncio.run(devices.check(slots, 30, lambda: is_idle)) or devices.missing()


def names(devices, *slots):
    return list(devices.grant(slots).names)


def test_a_job_that_can_open_other_gpus_is_given_uuids(nvidia, find):
    nvidia.has(2, 0, 1)
    assert check(devices := find(), 3) == ""
    assert devices.grant([2, 0]) == ([uuid(2), uuid(0)], None)
    assert names(devices, 0, 1, 2) == [0, 1, 2]


def test_a_job_opens_neither_another_slots_gpu_nor_a_spare_one(nvidia, find):
    nvidia.has(2, 0, 1)
    assert check(devices := find(hides=True), 2) == ""
    assert names(devices, 1) == [0]
    assert devices.grant([1]).hidden == sorted(STAND_INS[n].stat().st_rdev for n in (0, 2))


@pytest.mark.parametrize("hides", [False, True])
def test_no_job_starts_until_every_device_file_is_there(nvidia, find, hides):
    nvidia.has(1, 0)
    (late := nvidia.dev / "nvidia1").unlink()
    devices = find(hides)
    assert f"{late} of slot" in check(devices, 2)
    with pytest.raises(OSError, match="is missing"):
        devices.grant([0])
    nvidia.has(1, 0)
    assert devices.missing() == ""


def test_slots_keep_their_gpus_across_agents_until_the_server_is_idle(nvidia, find):
    nvidia.has(0, 1, 2)
    assert check(find(), 2) == ""
    nvidia.has(None, 1, 2)
    assert f"{uuid(0)} of slot 0" in check(devices := find(), 2)
    assert check(devices, 2, is_idle=True) == ""
    assert names(devices, 0) == [uuid(1)]


@pytest.mark.parametrize(("minors", "words"), [((1, 0), "no longer"), ((0, 1, 2), "appeared")])
def test_gpus_that_change_under_running_jobs_are_given_to_no_other(nvidia, find, minors, words):
    nvidia.has(0, 1)
    assert check(devices := find(hides=True), 2) == ""
    nvidia.has(*minors)
    assert words in check(devices, 2)
    assert check(devices, 2, is_idle=True) == ""


@pytest.mark.parametrize("driver_knows", [False, True])
def test_a_gpu_that_falls_off_the_bus_is_noticed_between_checks(nvidia, find, driver_knows):
    nvidia.has(0, 1)
    devices = find()
    assert check(devices, 2) == ""
    if driver_knows:
        shutil.rmtree(nvidia.driver / "gpus/0000:a1:00.0")
    else:
        (nvidia.pci / "0000:a1:00.0").mkdir(parents=True)
        (nvidia.pci / "0000:a1:00.0/config").write_bytes(b"\xff" * 64)
    with pytest.raises(OSError, match=f"{uuid(1)} of slot 1 has fallen off the bus"):
        devices.grant([1])


def test_a_server_that_boots_with_too_few_gpus_waits_for_the_rest(nvidia, find):
    nvidia.has(None, 0)
    assert check(devices := find(), 2) == "it has 1 GPU, and the cluster file says 2"
    nvidia.has(0, 1)
    assert check(devices, 2) == "" and names(devices, 0) == [uuid(0)]


def test_a_gpu_without_a_driver_is_not_taken_for_an_emulated_one(nvidia, find, monkeypatch):
    (nvidia.bin / "timeout").symlink_to(shutil.which("timeout"))
    monkeypatch.setenv("PATH", str(nvidia.bin))
    assert check(emulated := find(), 8) == "" and names(emulated, 5) == [5]
    (device := nvidia.pci / "0000:a0:00.0").mkdir(parents=True)
    (device / "vendor").write_text("0x10de\n")
    (device / "class").write_text("0x030200\n")
    assert "nvidia-smi" in check(find(), 8)
    assert check(find(patterns=[]), 8) == ""


def test_the_operator_may_choose_the_gpus(nvidia, find):
    nvidia.has(0, 1, 2)
    assert check(devices := find(patterns=[f"{nvidia.dev}/nvidia[2,1]"]), 2) == ""
    assert names(devices, 0, 1) == [uuid(2), uuid(1)]
    nvidia.has(0, None, 2)
    assert "it has 1 GPU" in check(devices, 2, is_idle=True)


def test_other_accelerators_need_each_of_their_files(nvidia, find, tmp_path):
    for name in "card0", "card1", "render0":
        (tmp_path / name).symlink_to("/dev/zero")
    devices = find(patterns=[f"{tmp_path}/card[0-7]", f"{tmp_path}/render[0-7]"])
    assert check(devices, 1) == ""
    assert "render1 of slot 1 is missing" in check(devices, 2)


@pytest.fixture
def gpu_agent(nvidia, unstarted, scheduler):
    """An agent with no options, on a server of two slots."""
    scheduler.desired = replace(scheduler.desired, accelerators=2)
    unstarted.devices = None
    paths = f"d.DEV, d.DRIVER = map(d.Path, {[str(nvidia.dev), str(nvidia.driver)]})"
    unstarted.program = f"import hocket.agent.executor.devices as d; {paths}; {unstarted.program}"
    return unstarted


def test_an_agent_names_each_jobs_gpu_and_checks_it_afterwards(nvidia, gpu_agent, scheduler):
    nvidia.has(1, 0)
    gpu_agent.start(scheduler)
    script = f"echo $CUDA_VISIBLE_DEVICES; sed -i s/Disabled/Enabled/ {nvidia.bin}/output"
    own = {"CUDA_VISIBLE_DEVICES": "0", "CUDA_DEVICE_ORDER": "FASTEST_FIRST"}
    scheduler.desire(launch("1", script, slots=(1,), env=own))
    assert scheduler.exit_of("1").is_success and "MIG mode" in scheduler.status.problem
    assert scheduler.log("1") == f"{uuid(1)}\n"


def test_a_lab_leaves_the_machines_gpus_alone(nvidia, gpu_agent, scheduler, monkeypatch):
    nvidia.has(0)
    monkeypatch.setenv(LAB_VARIABLE, "1")
    gpu_agent.start(scheduler)
    scheduler.desire(launch("1", "echo $CUDA_VISIBLE_DEVICES", slots=(1,)))
    assert scheduler.exit_of("1").is_success and scheduler.log("1") == "1\n"


def test_no_job_starts_while_the_driver_is_unloaded(nvidia, find):
    nvidia.has(0, 1)
    devices = find()
    assert check(devices, 2) == ""
    shutil.rmtree(nvidia.driver)  # its device files stay
    with pytest.raises(OSError, match="driver"):
        devices.grant([0])
    nvidia.has(0, 1)
    assert devices.missing() == ""


@pytest.mark.parametrize("left", [b"", bytes(40)])
def test_a_record_that_a_power_cut_emptied_is_made_anew(nvidia, find, tmp_path, left):
    nvidia.has(0, 1)
    (tmp_path / "gpus").write_bytes(left)
    assert check(devices := find(), 2) == "" and names(devices, 1) == [uuid(1)]


def test_a_gpu_for_the_display_gets_no_slot_even_if_another_is_lost(nvidia, find):
    display = {"product_name": "NVIDIA DGX Display"}
    nvidia.has(1, 2, 3, 0, last_gpu=display)
    assert check(devices := find(hides=True), 3) == ""
    assert devices.grant([0, 1, 2]).hidden == [STAND_INS[0].stat().st_rdev]
    nvidia.has(1, None, 3, 0, last_gpu=display)
    assert "it has 2 GPUs" in check(devices, 3, is_idle=True)


@pytest.mark.parametrize("lists", [["nvidia[0-1]", "nvidia[2-3]"], ["card[0-1,1-2]"]])
def test_lists_that_would_give_two_slots_one_device_are_refused(nvidia, find, lists):
    with pytest.raises(HocketError, match="--devices"):
        find(patterns=[f"{nvidia.dev}/{each}" for each in lists])
