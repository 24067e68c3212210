"""The facts that bring a new planner up to date with the state, so that no job is planned again."""

from collections import defaultdict
from collections.abc import Iterator
from copy import copy
from itertools import chain

from hocket.model import planning
from hocket.model.arrays import id_order
from hocket.scheduler.core.attempts import overdue_plans
from hocket.scheduler.core.attempts.lifecycle import lingering
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.job_facts import introduce
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.recipes import remembered
from hocket.scheduler.core.state.state import State


def briefing(state: State) -> Iterator[planning.Fact]:
    """The facts as of this call, however much later they are read."""
    return chain(standing_facts(state), overdue_switches(state))


def overdue_switches(state: State) -> list[planning.Fact]:
    """For a planner that is about to decide for the first time.

    The last leader may have died between a switch and the plans that it calls for. And a planner
    adopts jobs as they are, so it must be told to time those of its stand-in.
    """
    stale = (j for j in state.placed() if j.latest.untimed or (j.plan.turns and not j.timing))
    facts: list[planning.Fact] = [planning.TimingSwitched(job.id, job.timing) for job in stale]
    facts += overdue_plans.facts(state)
    return facts if state.ledger.timing else [*facts, planning.TimingSwitched(None, on=False)]


def standing_facts(state: State) -> Iterator[planning.Fact]:
    """The part of a briefing that calls for no decision."""
    ledger = state.ledger
    site: list[planning.Fact] = [
        *remembered(state),
        *([ledger.fair_share.fact()] if ledger.fair_share.on else []),
        *(planning.LinkChanged(*link) for link in ledger.changed_gbps().items()),
        *map(state.quota_fact, ledger.quotas),
        *([ledger.calendar_fact()] if ledger.calendar else []),
        *_sizes(state),
        *(
            fact
            for job in state.placed()
            if job.latest.partly_released
            for fact in lingering(state, job)
        ),
        *(
            state.server_fact(number)
            for number, server in enumerate(state.servers)
            if not server.usable
        ),
    ]
    queued = list(state.by_state["queued"].values())
    return _facts(site, list(state.placed()), queued, copy(ledger))


def _sizes(state: State) -> list[planning.Fact]:
    alike = defaultdict[tuple[int, float, bool], list[int]](list)
    for number, server in enumerate(state.servers):
        alike[server.equipment].append(number)
    return [planning.ServersSized(tuple(own), *size) for size, own in alike.items() if any(size)]


def _facts(
    site: list[planning.Fact], placed: list[Job], queued: list[Job], ledger: Ledger
) -> Iterator[planning.Fact]:
    yield from site
    for job in placed:
        yield from introduce(job, ledger)
    for job in sorted(queued, key=lambda job: id_order(job.id)):
        yield from introduce(job, ledger)
