"""Checks the accelerators and runs the operator's health check, when `core.health` says so."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from hocket.agent.core.events import Event, HealthCheckDue, HealthChecked
from hocket.site.programs import run_program

ACCELERATORS_VARIABLE = "HOCKET_ACCELERATORS"

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class HealthCheck:
    command: Sequence[str] = ()
    every_s: float = 60.0
    timeout_s: float = 30.0
    # Is given the number of slots and the timeout, and says what is wrong.
    check_devices: Callable[[int, float], Awaitable[str]] | None = None

    async def remind(self, tell: Callable[[Event], None]) -> None:
        while True:
            await asyncio.sleep(self.every_s)
            tell(HealthCheckDue())

    async def run(self, accelerators: int, tell: Callable[[Event], None]) -> None:
        failure = ""
        if self.check_devices:
            failure = await self.check_devices(accelerators, self.timeout_s)
        if self.command:
            variables = {ACCELERATORS_VARIABLE: str(accelerators)}
            code, output = await run_program(self.command, self.timeout_s, variables=variables)
            failure = failure or ("" if code == 0 else output)
        if failure:
            log.warning("The health check failed: %s", failure)
        tell(HealthChecked(failure))
