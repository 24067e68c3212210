"""The real commands, run as a person would."""

import asyncio
import os
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from subprocess import DEVNULL

from bench.peak.timetable import Figure, figure

CAP_S = 30.0


async def succeeds(site: Path, user: str, words: Sequence[str]) -> bool:
    environment = os.environ | {"HOCKET_SITE": str(site), "HOCKET_USER": user}
    with tempfile.TemporaryDirectory() as links:
        (program := Path(links, words[0])).symlink_to(Path(sys.executable).with_name("hocket"))
        process = await asyncio.create_subprocess_exec(
            program, *words[1:], env=environment, stdout=DEVNULL, cwd=links
        )
        try:
            return not await process.wait()
        finally:
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()


async def timed(site: Path, user: str, words: Sequence[str]) -> Figure:
    began_s = time.perf_counter()
    with suppress(TimeoutError):
        async with asyncio.timeout(CAP_S):
            is_done = await succeeds(site, user, words)
        return round(time.perf_counter() - began_s, 3) if is_done else "fails"
    return figure(CAP_S, is_whole=False)
