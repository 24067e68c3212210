"""Running a program that an operator has supplied, such as a health check or a fence agent."""

import asyncio
import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from contextlib import suppress
from threading import Thread
from typing import BinaryIO, NamedTuple

from hocket.site import linux

OUTPUT_BYTES = 4096


class ProgramResult(NamedTuple):
    code: int | None  # none: it could not be started, was killed, or ran out of time
    output: str  # the end of what it printed; if nothing, how it ended


async def run_program(
    command: Sequence[str],
    limit_s: float,
    stdin: str = "",
    variables: Mapping[str, str] = {},
    output_bytes: int = OUTPUT_BYTES,
) -> ProgramResult:
    """Runs a program under timeout(1), so that the limit holds even if this process is paused."""
    loop = asyncio.get_running_loop()
    began_s = loop.time()
    if signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:  # inherited; every code would read as 0
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    try:
        with _file_in_memory() as given, _file_in_memory() as printed:
            os.pwrite(given.fileno(), stdin.encode(), 0)
            process = subprocess.Popen(  # noqa: ASYNC220 (uvloop would copy all our page tables)
                ["timeout", "--signal=KILL", f"{limit_s:f}", *command],
                stdin=given,
                stdout=printed,
                stderr=printed,
                env={**os.environ, **variables},
                start_new_session=True,
            )
            try:
                code = await _exit_of(process)
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
            printed.seek(max(0, printed.seek(0, os.SEEK_END) - output_bytes))
            output = " ".join(printed.read().decode(errors="replace").split())
    except OSError as error:
        return ProgramResult(None, f"it could not be started: {error}")
    if code >= 0:
        return ProgramResult(code, output or f"it exited with code {code}")
    late = loop.time() - began_s >= 0.9 * limit_s
    return ProgramResult(None, f"it did not end within {limit_s:g} s" if late else "it was killed")


def _exit_of(process: subprocess.Popen[bytes]) -> asyncio.Future[int]:
    """It has a thread of its own, since it may be stuck in a driver for ever."""
    code = Future[int]()
    code.set_running_or_notify_cancel()
    Thread(target=lambda: code.set_result(process.wait()), daemon=True).start()
    return asyncio.wrap_future(code)


def _file_in_memory() -> BinaryIO:
    """A file for a program's output. A pipe would stay open while a child is stuck in a driver."""
    return os.fdopen(linux.memfd_create("hocket"), "r+b")
