"""Small summaries of batches and weights, which an attempt on other hardware can compare."""

import platform
import re
import sys
import zlib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import torch

from hocket.gate.checks.parts import checksum

Fingerprint = list[tuple[str, int, list[float]]]  # for each leaf: its form, checksum and samples

_SAMPLES = 32


def hardware() -> str:
    """All that may change how this process rounds."""
    models = re.findall(
        r"(?:model name|flags|CPU part|Features)\s*:.*", Path("/proc/cpuinfo").read_text()
    )
    device = torch.cuda.is_initialized() and torch.cuda.get_device_name()
    kernels = torch.__version__, torch.backends.cpu.get_cpu_capability(), platform.libc_ver()
    processor = zlib.crc32(repr(sorted(set(models))).encode())
    return f"{processor} {device} {kernels} {torch.get_num_threads()}"


def fingerprint(value: Any) -> Fingerprint:
    return list(_leaves(value))


def is_alike(old: Fingerprint, new: Fingerprint, is_same_hardware: bool) -> bool:
    """Other hardware rounds otherwise, which may also move a few pixels of a picture."""
    if [it[0] for it in old] != [it[0] for it in new]:
        return False
    tolerance, outliers = (1e-3, 0.0) if is_same_hardware else (2e-2, 0.1)
    for (_, old_sum, old_samples), (_, new_sum, new_samples) in zip(old, new, strict=True):
        pairs = list(zip(old_samples, new_samples, strict=True))
        most = tolerance * max(map(abs, old_samples), default=0)
        if sum(abs(a - b) > most for a, b in pairs) > outliers * sum(map(any, pairs)):
            return False
        if is_same_hardware and old_sum != new_sum:
            return False
    return True


def _leaves(value: Any) -> Iterator[tuple[str, int, list[float]]]:
    if isinstance(value, torch.Tensor):
        flat = (value.to_local() if hasattr(value, "to_local") else value).detach()
        if flat.layout == torch.strided and not (
            flat.is_nested or flat.is_meta or flat.is_quantized
        ):
            flat = flat.reshape(-1)
            samples = flat[:: len(flat) // _SAMPLES | 1].cpu().real.double().nan_to_num(0, 0, 0)
            is_exact = not (flat.is_floating_point() or flat.is_complex())
            yield str(tuple(value.shape)), checksum(flat) if is_exact else 0, samples.tolist()
    elif isinstance(value, str):  # a path's folder may be the attempt's own
        text = Path(value).name if value[:1] == "/" else value
        yield str(zlib.crc32(ascii(text).encode())), 0, []
    elif isinstance(value, Mapping):
        for key in sorted(value, key=str):
            yield from _leaves(value[key])
    elif isinstance(value, (list, tuple)) and not all(type(it) in (int, float) for it in value):
        for each in value:
            yield from _leaves(each)
    elif isinstance(value, (list, tuple, int, float)) or hasattr(value, "__array_interface__"):
        if (array := sys.modules["numpy"].asarray(value)).dtype.kind in "biuf":
            yield from _leaves(
                torch.from_numpy(array.astype(float if array.dtype.kind == "f" else int))
            )
    else:
        fields = getattr(value, "__dict__", {}).values()
        yield from _leaves([it for it in fields if isinstance(it, (torch.Tensor, int, str))])
