"""NVIDIA GPUs and their faults, from what `nvidia-smi --query --xml-format` says.

It only reads, so it is safe beside running jobs. A field that a driver or a model lacks counts as
sound. journal/gpu-health.md says which fields are left out, and why.
"""

import asyncio
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple
from xml.etree.ElementTree import Element, ParseError, fromstring

from hocket.model import words
from hocket.model.errors import HocketError
from hocket.site.programs import run_program

PROGRAM = "nvidia-smi"
MOST_REPORT_BYTES = 16 << 20  # eight GPUs take a quarter of a MiB
PROC = Path("/proc")

_REPORT = re.compile(r"<nvidia_smi_log>.*</nvidia_smi_log>", re.DOTALL)
_PROCESSES = re.compile(r"<processes>.*?</processes>", re.DOTALL)  # jobs choose these names
_NO_VALUE = re.compile(r"|N/A|Not Supported|Insufficient Permissions|.*deprecated")
_NO_ANSWER = re.compile(r"GPU is lost|GPU requires reset")

# A field's path, the values that are faults, and what they mean. The most serious come first.
_RULES = [
    ("temperature/gpu_temp", r"\D+", "does not answer ({})"),
    ("gpu_recovery_action", "(?!None$).+", "needs this, says its driver: {}"),
    ("gpu_reset_status/.+", "Yes", "needs a reset"),
    ("ecc_errors/unrepairable_memory", "Yes", "has memory that cannot be repaired"),
    ("ecc_errors/.+/sram_threshold_exceeded", "Yes", "has had too many SRAM errors"),
    ("remapped_.+_failure", "Yes", "has run out of spare memory rows"),
    ("(ecc_errors|remapped_|retired_pages).*pending.*", "Yes", "needs a reset to repair memory"),
    (
        "ecc_errors/volatile/(.*uncorrectable.*|double_bit/total)",
        r"[1-9]\d*",
        "has had uncorrectable memory errors since its last reset: {}",
    ),
    ("fabric/state", "(?!Completed$).+", "waits for nvidia-fabricmanager (fabric state: {})"),
    ("fabric/status", "(?!(NVML_)?Success$).+", "could not join the NVLink fabric: {}"),
    ("fabric/health/route_.+", "True", "has a broken NVLink route"),
    ("fabric/health/bandwidth", "Degraded", "has degraded NVLink bandwidth"),
    ("fabric/health/incorrect_configuration", "(?!None$).+", "has a misconfigured fabric: {}"),
    ("fabric/health/summary", "(?!Healthy$).+", "has this NVLink fabric health: {}"),
    ("mig_mode/current_mig", "Enabled", "is in MIG mode, but a slot is a whole GPU"),
    ("compute_mode", "Prohibited", "is in compute mode Prohibited"),
    ("clocks_.+_hw_thermal_slowdown", "Active", "is slowed down, because it is too hot"),
    ("clocks_.+_hw_power_brake_slowdown", "Active", "is slowed down by its power brake"),
    ("clocks_.+_hw_slowdown", "Active", "is slowed down by its hardware"),
]
_FAULTS = [(re.compile(path), re.compile(bad, re.IGNORECASE), says) for path, bad, says in _RULES]


class Gpu(NamedTuple):
    uuid: str
    bus: str  # as the kernel writes it: 0000:19:00.0
    file: str  # its name in /dev
    model: str = ""


async def survey(timeout_s: float) -> dict[Gpu, str]:
    """As `parse`. Raises `HocketError` if the driver fails without naming a GPU."""
    command = PROGRAM, "--query", "--xml-format"
    code, output = await run_program(command, timeout_s, output_bytes=MOST_REPORT_BYTES)
    gpus = parse(output)
    if not gpus or (code != 0 and not any(gpus.values())):
        how = f"exited with code {code}" if code else "lists no GPU"
        raise HocketError(f"{PROGRAM} {how}: {re.sub('<.*>', '', output).strip()[:300]}")
    if await asyncio.to_thread(_lacks_fabric_manager):
        raise HocketError("it has NVSwitches, and nvidia-fabricmanager is not running")
    return gpus


def parse(output: str) -> dict[Gpu, str]:
    """The GPUs in the order of their buses, each with its worst fault or an empty string."""
    if not (report := _REPORT.search(output)):
        return {}
    try:
        elements = fromstring(_PROCESSES.sub("", report[0])).findall("gpu")
    except ParseError as error:
        raise HocketError(f"cannot read the report of {PROGRAM}: {error}") from None
    gpus = {}
    for index, element in enumerate(elements):
        fields, bus = dict(_fields(element)), element.get("id", "")
        file = f"nvidia{fields.get('minor_number', '')}"
        uuid, model = fields.get("uuid", ""), fields.get("product_name", "")
        gpu = Gpu(uuid, bus.lower().lstrip("0").zfill(12), file, model)
        fault = next(_faults(fields), "")
        gpus[gpu] = fault and f"GPU {index} ({bus}) {fault}"
    return gpus


def wrong_count(found: int, expected: int) -> str:
    return f"it has {words.count(found, 'GPU')}, and the cluster file says {expected}"


def _lacks_fabric_manager() -> bool:
    """No GPU shows that: older ones have no fabric state, and an H100's stays as it was."""
    if not any(PROC.glob("driver/nvidia-nvswitch/devices/*")) or not _sees_all_processes():
        return False
    for process in PROC.glob("[0-9]*"):
        with suppress(OSError):
            if (process / "comm").read_bytes().startswith(b"nv-fabricmanage"):
                return False
    return True


def _sees_all_processes() -> bool:
    """A PID namespace and `hidepid` hide the kernel's threads, with the host's other processes."""
    with suppress(OSError):
        return (PROC / "2/comm").read_bytes() == b"kthreadd\n"
    return False


def _fields(element: Element, prefix: str = "") -> Iterator[tuple[str, str]]:
    for child in element:
        if len(child):
            yield from _fields(child, f"{prefix}{child.tag}/")
        elif not _NO_VALUE.fullmatch(value := (child.text or "").strip().strip("[]")):
            yield prefix + child.tag, value


def _faults(fields: dict[str, str]) -> Iterator[str]:
    for value in filter(_NO_ANSWER.search, fields.values()):
        yield f"does not answer ({value})"
    for paths, bad, says in _FAULTS:
        values = (fields[path] for path in filter(paths.fullmatch, fields))
        yield from map(says.format, filter(bad.fullmatch, values))
    widths = "pci/pci_gpu_link_info/link_widths"
    now, most = (fields.get(f"{widths}/{which}_link_width") for which in ("current", "max"))
    if now and most and now != most and _is_wired_at_full_width(fields):
        yield f"has lost PCIe lanes: its link is {now} of {most}"


def _is_wired_at_full_width(fields: dict[str, str]) -> bool:
    """True on an HGX board. A card's socket may be narrow, and Grace reaches its GPUs over C2C."""
    is_module = "fabric/state" in fields or "SXM" in fields.get("product_name", "")
    return is_module and fields.get("c2c_mode") != "Enabled"
