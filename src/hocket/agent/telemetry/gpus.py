"""How busy NVIDIA's GPUs are, from `nvidia-smi`, which asks NVML.

It is a process of its own, so a call that hangs in the driver costs only its readings. It runs only
beside jobs, so that a GPU can be reset. It runs anew for each reading: NVIDIA does not say that
`--loop` writes to a pipe at once, or finds a GPU that has come back.
"""

import asyncio
import logging
import re
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from statistics import fmean
from subprocess import DEVNULL, PIPE, STDOUT
from typing import NamedTuple, NoReturn

from hocket.agent.timeouts import GPUS_AGAIN_S, GPUS_SILENT_S, GPUS_STALE_S, USE_SAMPLE_S

COMMAND = (
    "nvidia-smi",
    "--query-gpu=uuid,utilization.gpu,memory.used",
    "--format=csv,noheader,nounits",
)

# A field that cannot be read is some words in brackets. Memory is, where it is the host's.
_READING = re.compile(rb"(GPU-[\w-]+), *(\d{1,3}), *(\d{0,9})")

log = logging.getLogger(__name__)


class GpuSample(NamedTuple):
    busy: float  # the share of the time in which it ran any kernel
    memory_mib: int


class GpuWatch:
    def __init__(self) -> None:
        self._readings: dict[str, deque[tuple[float, GpuSample]]] = {}  # by UUID, with their times

    def since(self, uuid: str, since_s: float) -> GpuSample | None:
        """The mean, or the latest reading if there is none so new. None if that is stale."""
        readings = self._readings.get(uuid)
        if not readings or readings[-1][0] < time.monotonic() - GPUS_STALE_S:
            return None
        recent = [one for at_s, one in readings if at_s > since_s] or [readings[-1][1]]
        return GpuSample(fmean(one.busy for one in recent), max(one.memory_mib for one in recent))

    async def run(self, is_wanted: Callable[[], bool]) -> NoReturn:
        trouble = ""
        while True:
            if is_wanted():
                before, trouble = trouble, await self._watch(is_wanted)
                if trouble and trouble != before:
                    log.warning("Cannot tell what jobs use of the GPUs: nvidia-smi %s.", trouble)
            await asyncio.sleep(GPUS_AGAIN_S if trouble else USE_SAMPLE_S / 2)

    async def _watch(self, is_wanted: Callable[[], bool]) -> str:
        """Returns what went wrong, once the process is gone. So hung ones never pile up."""
        try:
            process = await asyncio.create_subprocess_exec(
                *COMMAND, stdin=DEVNULL, stdout=PIPE, stderr=STDOUT
            )
        except OSError as error:
            return f"cannot be started ({error})"
        assert process.stdout
        try:
            trouble = await self._read(process.stdout, is_wanted)
        finally:
            with suppress(ProcessLookupError):
                process.kill()
        await process.communicate()
        return trouble

    async def _read(self, output: asyncio.StreamReader, is_wanted: Callable[[], bool]) -> str:
        last, has_read = b"", False
        while is_wanted():
            try:
                async with asyncio.timeout(GPUS_SILENT_S):
                    line = await output.readline()
            except (TimeoutError, ValueError):
                return "does not answer"
            if not line:
                return "" if has_read else f"said {last.decode(errors='replace')[:200]!r}"
            if found := _READING.match(line):
                sample = GpuSample(min(1.0, int(found[2]) / 100), int(found[3] or 0))
                readings = self._readings.setdefault(found[1].decode(), deque(maxlen=30))
                readings.append((time.monotonic(), sample))
                has_read = True
            else:
                last = line.strip() or last
        return ""
