"""Causes that formats up to 6 had only in words, and that now have fields."""

import re

from msgspec.structs import replace

from hocket.model.messages import CheckState
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Server

_OUT_OF_MEMORY = re.compile(r"(it|\S+ as a whole) ran out of memory")


def check_in(problem: str) -> CheckState | None:
    if problem.startswith("health check: "):
        return "failed"
    return "awaited" if problem == "its health check has not finished yet" else None


def with_its_check(server: Server) -> Server:
    return replace(server, check=check_in(server.problem))


def with_its_cause(job: Job) -> Job:
    outcome = job.latest.outcome
    says_so = bool(_OUT_OF_MEMORY.match(outcome.reason or job.reason))
    if says_so == outcome.out_of_memory:
        return job
    return job.with_attempt(outcome=replace(outcome, out_of_memory=says_so))
