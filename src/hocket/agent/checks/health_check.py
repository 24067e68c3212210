"""Runs the operator's health check, when `core.health` says so."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from hocket.agent.core.events import Event, HealthCheckDue, HealthChecked
from hocket.site.programs import run_program

ACCELERATORS_VARIABLE = "HOCKET_ACCELERATORS"

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class HealthCheck:
    command: Sequence[str]
    every_s: float = 60.0
    timeout_s: float = 30.0

    async def remind(self, tell: Callable[[Event], None]) -> None:
        while True:
            await asyncio.sleep(self.every_s)
            tell(HealthCheckDue())

    async def run(self, accelerators: int, tell: Callable[[Event], None]) -> None:
        variables = {ACCELERATORS_VARIABLE: str(accelerators)}
        code, output = await run_program(self.command, self.timeout_s, variables=variables)
        if code != 0:
            log.warning("The health check failed: %s", output)
        tell(HealthChecked("" if code == 0 else output))
