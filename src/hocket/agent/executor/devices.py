"""Which accelerator each slot is, and whether they are all there.

`Devices` are emulated, `ListedDevices` are the files of `--devices`, and `NvidiaGpus` are known by
their UUIDs. See journal/a-slot-is-one-gpu.md.
"""

import json
import logging
import re
import shutil
import stat
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from hocket.agent.checks import nvidia
from hocket.agent.checks.nvidia import Gpu
from hocket.model import hostlist
from hocket.model.errors import HocketError
from hocket.site.programs import run_program

LAB_VARIABLE = "HOCKET_LAB_AGENT"

DEV = Path("/dev")
DRIVER = Path("/proc/driver/nvidia")
PCI_DEVICES = Path("/sys/bus/pci/devices")

_NVIDIA_VENDOR, _DISPLAY_CLASS = "0x10de", "0x03"

log = logging.getLogger(__name__)


class Grant(NamedTuple):
    """What a task gets of the server's accelerators."""

    names: Sequence[int | str]  # for CUDA_VISIBLE_DEVICES
    hidden: list[int] | None = None  # the device numbers that it may not open


class Devices:
    """Emulated accelerators: a slot is only a number."""

    is_real = False

    async def check(self, slots: int, timeout_s: float, is_idle: Callable[[], bool]) -> str:
        """The health check: what is wrong, if anything. No task starts until one has passed."""
        return ""

    def missing(self) -> str:
        """Names an accelerator that is not there now. It is quick, and never asks the driver."""
        return ""

    def grant(self, slots: Sequence[int]) -> Grant:
        """Raises `OSError` if an accelerator is missing, so that the job is placed elsewhere."""
        return Grant(slots)

    def uuid(self, slot: int) -> str:
        """Empty unless it is known to be one of NVIDIA's GPUs."""
        return ""


class ListedDevices(Devices):
    is_real = True

    def __init__(self, files: dict[int, list[Path]], hides: bool) -> None:
        self._files = files  # by slot; any beyond the server's slots are given to no job
        self._hides = hides
        self._slots = 0

    async def check(self, slots: int, timeout_s: float, is_idle: Callable[[], bool]) -> str:
        self._slots = slots
        return ""

    def missing(self) -> str:
        return self._missing_file(range(self._slots))

    def grant(self, slots: Sequence[int]) -> Grant:
        others = [file for slot, its in self._files.items() if slot not in slots for file in its]
        hidden = sorted(filter(None, map(_device_number, others)))
        if missing := self.missing() or self._missing_file(slots):
            raise OSError(missing)
        # CUDA numbers only the devices that it can open.
        return Grant(range(len(slots)), hidden) if self._hides else Grant(self._names(slots))

    def _names(self, slots: Sequence[int]) -> Sequence[int | str]:
        return slots

    def _missing_file(self, slots: Collection[int]) -> str:
        for slot in slots:
            if slot not in self._files:
                return f"--devices names no file for slot {slot}"
            for file in self._files[slot]:
                if not _device_number(file):
                    return f"the device file {file} of slot {slot} is missing"
        return ""


class NvidiaGpus(ListedDevices):
    """The slots' GPUs are written to `record` for the next agent, and change only while idle."""

    def __init__(self, record: Path, hides: bool, listed: dict[int, list[Path]]) -> None:
        """`listed` is from `--devices`, which may choose the GPUs and their order."""
        super().__init__({}, hides)
        self._record, self._listed = record, listed
        self._gpus: list[Gpu] = []  # all of the server's, the slots' first
        self._driver_lists_gpus = False  # in /proc, which a sandbox may not show
        with suppress(FileNotFoundError, ValueError):  # a power cut may empty it, and ends all jobs
            self._gpus = [Gpu(*fields) for fields in json.loads(record.read_bytes())]

    async def check(self, slots: int, timeout_s: float, is_idle: Callable[[], bool]) -> str:
        if not slots:  # it may well have the driver, and needs none
            self._files, self._gpus = dict(enumerate([file] for file in _nvidia_files())), []
            return ""
        try:
            faults = await nvidia.survey(timeout_s)  # which also makes the GPUs' device files
            if len(usable := self._usable(faults, slots)) < slots:
                return nvidia.wrong_count(len(usable), slots)
            if not self._gpus or is_idle():
                self._assign(list(dict.fromkeys([*usable, *faults])))
        except (HocketError, OSError) as error:
            return str(error)
        if not (DEV / "nvidia-uvm").exists():  # CUDA cannot make it from inside a container
            await run_program(["nvidia-modprobe", "--unified-memory", "-c", "0"], timeout_s)
        self._slots, self._driver_lists_gpus = slots, bool(_buses_of_the_driver())
        self._files = {
            slot: [DEV / gpu.file, *(self._listed.get(slot, ()) if slot < slots else ())]
            for slot, gpu in enumerate(self._gpus)
        }
        problems = (
            faults.get(gpu, f"{gpu.uuid} of slot {slot} is no longer {DEV / gpu.file}")
            for slot, gpu in enumerate(self._gpus[:slots])
        )
        new = (f"{gpu.uuid} appeared while jobs ran" for gpu in faults if gpu not in self._gpus)
        return "; ".join(filter(None, problems)) or next(new, "")

    def missing(self) -> str:
        if not (buses := _buses_of_the_driver()) and self._driver_lists_gpus:
            return "NVIDIA's driver is not loaded"
        for slot, gpu in enumerate(self._gpus[: self._slots]):
            if _reads_as_all_ones(gpu) or (buses and gpu.bus not in buses):
                return f"{gpu.uuid} of slot {slot} has fallen off the bus at {gpu.bus}"
        return super().missing()

    def uuid(self, slot: int) -> str:
        return self._gpus[slot].uuid if slot < len(self._gpus) else ""

    def _names(self, slots: Sequence[int]) -> Sequence[int | str]:
        """Numbers where they cannot be wrong, since DeepSpeed's launcher takes no UUIDs."""
        return slots if len(slots) == len(self._gpus) else [self._gpus[slot].uuid for slot in slots]

    def _usable(self, gpus: Collection[Gpu], slots: int) -> list[Gpu]:
        """Those of `--devices`. Otherwise all: by device file if they are hidden, else by bus.

        Of more GPUs than slots, only the commonest model counts: another may drive a display.
        """
        if self._listed:
            by_file = {DEV / gpu.file: gpu for gpu in gpus}
            return [by_file[it] for files in self._listed.values() for it in files if it in by_file]
        if max(len(gpus), len(self._gpus)) > slots:
            ((model, _),) = Counter(gpu.model for gpu in gpus).most_common(1)
            gpus = [gpu for gpu in gpus if gpu.model == model]
        return sorted(gpus, key=lambda gpu: (len(gpu.file), gpu.file)) if self._hides else [*gpus]

    def _assign(self, gpus: list[Gpu]) -> None:
        if gpus != self._gpus:
            (draft := self._record.with_suffix(".new")).write_text(json.dumps(gpus))
            draft.replace(self._record)
            self._gpus = gpus
            log.info("The GPUs, from slot 0 on, are %s.", ", ".join(gpu.uuid for gpu in gpus))


def find_devices(patterns: Sequence[str] | None, record: Path, hides: bool) -> Devices:
    """Each pattern, such as /dev/dri/renderD[128-135], names one file for each slot, in order.

    With None, it looks for NVIDIA's GPUs. `hides`: tasks cannot open each other's devices.
    """
    if patterns is None:
        return NvidiaGpus(record, hides, {}) if record.exists() or _has_nvidia() else Devices()
    files: dict[int, list[Path]] = {}
    try:
        for path in map(Path, patterns):
            for slot, name in enumerate(hostlist.expand(path.name)):
                files.setdefault(slot, []).append(path.with_name(name))
    except ValueError as error:
        raise HocketError(f"--devices takes lists such as /dev/nvidia[0-7]: {error}") from None
    _check_lists(files)
    if any(pattern.startswith(f"{DEV}/nvidia") for pattern in patterns):
        return NvidiaGpus(record, hides, files)
    return ListedDevices(files, hides) if files else Devices()


def rdma_devices() -> list[int]:
    """What a port sends is taken for a training's, so CPU jobs beside one are kept from these."""
    return sorted(filter(None, map(_device_number, DEV.glob("infiniband/uverbs*"))))


def _check_lists(files: dict[int, list[Path]]) -> None:
    slot_of: dict[Path, int] = {}
    for slot, its in files.items():
        if sum(bool(re.fullmatch(r"nvidia\d+", file.name)) for file in its) > 1:
            raise HocketError(f"--devices gives slot {slot} two GPUs; name them all in one list")
        for file in its:
            if slot_of.setdefault(file, slot) != slot:
                raise HocketError(f"--devices gives {file} to slots {slot_of[file]} and {slot}")


def _has_nvidia() -> bool:
    """Any one sign is enough, since the driver may be broken, or not loaded yet."""
    on_bus = (
        (device / "vendor").read_text().startswith(_NVIDIA_VENDOR)
        and (device / "class").read_text().startswith(_DISPLAY_CLASS)
        for device in PCI_DEVICES.glob("*")
    )
    return any([shutil.which(nvidia.PROGRAM), DRIVER.exists(), *_nvidia_files(), *on_bus])


def _nvidia_files() -> list[Path]:
    return list(DEV.glob("nvidia[0-9]*"))


def _buses_of_the_driver() -> set[str]:
    return {folder.name for folder in DRIVER.glob("gpus/*")}


def _reads_as_all_ones(gpu: Gpu) -> bool:
    with suppress(OSError), (PCI_DEVICES / gpu.bus / "config").open("rb", buffering=0) as registers:
        return registers.read(8) == b"\xff" * 8
    return False


def _device_number(file: Path) -> int | None:
    with suppress(FileNotFoundError):
        if stat.S_ISCHR((status := file.stat()).st_mode):
            return status.st_rdev
    return None
