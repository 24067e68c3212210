"""The health check for NVIDIA accelerators, from what `nvidia-smi --query --xml-format` says.

It only reads, so it is safe beside running jobs. A field that a driver or a model lacks, or gives
as N/A, counts as sound.
"""

import subprocess
from collections.abc import Iterator
from xml.etree import ElementTree

from hocket.model import words

COMMAND = "nvidia-smi", "--query", "--xml-format"

_UNREACHABLE = ("GPU is lost", "GPU requires reset", "Unknown Error")
_BAD_IF_YES = {
    "remapped_rows/remapped_row_failure": "has run out of spare memory rows",
    "remapped_rows/remapped_row_pending": "needs a reset to replace a memory row",
    "retired_pages/pending_retirement": "needs a reset to retire a memory page",
    "ecc_errors/aggregate/sram_threshold_exceeded": "has had too many SRAM errors",
    "gpu_reset_status/reset_required": "needs a reset",
}
_RECOVERY_ACTIONS = ("reset", "reboot", "drain")


def check(expected: int | None) -> list[str]:
    """What is wrong, if anything."""
    try:
        run = subprocess.run(COMMAND, capture_output=True, text=True, errors="replace")
    except OSError as error:
        return [f"cannot run nvidia-smi: {error.strerror}"]
    if run.returncode != 0 and "<gpu" not in run.stdout:
        return [f"nvidia-smi exited with code {run.returncode}: {run.stdout}{run.stderr}".strip()]
    found = list(problems(run.stdout, expected))
    return found or [f"nvidia-smi exited with code {run.returncode}"] * bool(run.returncode)


def problems(report: str, expected: int | None) -> Iterator[str]:
    try:
        gpus = ElementTree.fromstring(report.lstrip()).findall("gpu")
    except ElementTree.ParseError:
        yield f"nvidia-smi said: {report.strip()[:200]}"
        return
    if expected not in (None, len(gpus)):
        yield f"it has {words.count(len(gpus), 'GPU')}, and the cluster file says {expected}"
    for index, gpu in enumerate(gpus):
        if fault := next(_faults(gpu), None):
            yield f"GPU {index} ({gpu.get('id')}) {fault}"


def _faults(gpu: ElementTree.Element) -> Iterator[str]:
    """What is wrong with a GPU, the most serious first."""
    if said := next((s for s in _UNREACHABLE if s in gpu.findtext("temperature/gpu_temp", "")), ""):
        yield f"does not answer ({said})"
    yield from (fault for path, fault in _BAD_IF_YES.items() if gpu.findtext(path) == "Yes")
    action = gpu.findtext("gpu_recovery_action", "")
    if any(word in action.lower() for word in _RECOVERY_ACTIONS):
        yield f"needs this, says its driver: {action}"
    counts = [each for each in gpu.iterfind("ecc_errors/volatile/*") if "uncorrect" in each.tag]
    counts += gpu.iterfind("ecc_errors/volatile/double_bit/total")
    if errors := sum(int(each.text) for each in counts if each.text and each.text.isdigit()):
        yield f"has had {words.count(errors, 'uncorrectable memory error')} since its last reset"
    if any(
        each.tag.endswith("_hw_thermal_slowdown") and each.text == "Active" for each in gpu.iter()
    ):
        yield "is slowed down, because it is too hot"
