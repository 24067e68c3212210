"""Tickets whose key the replicas lack, as after a restore onto a new site.

Their server registers all the same, since the key may be lost for good. It keeps the tickets, and
is asked for them again once the key is at hand. Until then the log knows only which attempts they
are of. That is enough to keep those jobs from ending, and from being released.
"""

from msgspec.structs import replace

from hocket.scheduler.core.attempts import doubts, holds, standby
from hocket.scheduler.core.jobs import arrays, keys_at_hand
from hocket.scheduler.core.servers import presence
from hocket.scheduler.core.state.commands import KeysAtHand, Reported
from hocket.scheduler.core.state.recovery import Gap, Unopened
from hocket.scheduler.core.state.state import State

MOST_KEYS = 16  # a server can name any


def note(state: State, command: Reported, gap: Gap) -> None:
    if not command.unopened:
        return
    server, recovery = state.servers[command.server], state.ledger.recovery
    known, names = server.unopened or Unopened(gap, ()), [name for *_, name in command.unopened]
    unopened = replace(known, keys=_joined(known.keys, names))
    state.put_server(command.server, replace(server, unopened=unopened))
    recovery.ticket_keys = _joined(recovery.ticket_keys, names)
    for job_id, attempt, name in command.unopened:
        job = arrays.recorded(state, job_id)
        if not job or job.is_finished or job.array or not (job.restored or job.may_have_run):
            continue
        job = job.with_recovered(unopened=max(job.recovered.unopened or (0, ""), (attempt, name)))
        if doubts.lacking_key(job):
            is_waiting = job.state == "held" and not job.cancelled
            state.put_job(replace(job, reason=holds.why_held(state, job)) if is_waiting else job)


def note_keys(state: State, command: KeysAtHand) -> None:
    """A key that has served, and is gone again, is needed no more."""
    recovery, gone = state.ledger.recovery, set(state.ledger.keys) - set(command.names)
    keys_at_hand.note(state, command)
    if not recovery.ticket_keys:
        return
    for number in range(len(state.servers)):
        ask_again(state, number)
    awaited = {name for it in state.servers if it.unopened for name in it.unopened.keys}
    recovery.ticket_keys = tuple(
        it for it in recovery.ticket_keys if it in awaited or it not in gone
    )


def ask_again(state: State, number: int) -> None:
    """If one of its keys is at hand. Its agent must then register again, as after the restore."""
    server = state.servers[number]
    if (
        not server.unopened
        or server.removed
        or set(server.unopened.keys).isdisjoint(state.ledger.keys)
    ):
        return
    gap = replace(server.unopened.gap, is_awaited=server.fenced is None)
    silent_since_s = server.silent_since_s if server.replica is None else state.ledger.uptime_s
    incarnation = presence.disowned(state, server).incarnation
    server = replace(server, incarnation=incarnation, replica=None, silent_since_s=silent_since_s)
    state.put_server(number, replace(server, gap=gap, unopened=None))
    standby.note_readiness(state, number, None)


def _joined(known: tuple[str, ...], more: list[str]) -> tuple[str, ...]:
    return tuple(dict.fromkeys((*known, *more)))[:MOST_KEYS]
