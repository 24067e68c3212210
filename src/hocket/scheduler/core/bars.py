"""Bars: once a command has raised and been voided, the state machine refuses its like for a while.

Every void costs an election, and most senders try again at once. Few send the very same bytes, so
what is barred is the command's *source*: that kind of command about that job, server or request.
After a second void from one party, all its commands of that kind are refused, so that varying a
request does not help. The bars are in the state, and so outlast leaders and restarts. They end by
themselves, so a release that mends the bug needs no further step. `chores` are barred too.
"""

from hashlib import blake2b

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import Problem
from hocket.model.planning import Start
from hocket.scheduler.core.state import commands, voids
from hocket.scheduler.core.state.commands import Command, Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.voids import Bar, Source, Void

BAR_S = 600.0
SHOWN_S = 7 * 86_400.0
MOST_BARS = 256

BARRED = Problem(
    "impossible",
    "this request or one like it met a bug of Hocket's, and changed nothing; an operator should "
    "run `hocket doctor`",
)


def source_of(state: State, command: Command) -> Source:
    by = ""
    if isinstance(command, commands.Once):
        by, command = command.by, command.command
    kind = _kind_of(command)
    about = getattr(command, "decision", command)
    if isinstance(command, commands.Submit):
        return Source(kind, command.user, _request((command.user, command.key)))
    if isinstance(command, commands.Attached):  # the agents then report one by one
        return Source(kind, "", "")
    if isinstance(command, commands.Progressed) and not command.job:  # and then job by job
        return Source(kind, "", "")
    if name := getattr(about, "job", None):
        owner = job.user if (job := state.jobs.get(name)) else ""
        return Source(kind, by or getattr(command, "by", owner), f"job {name}")
    if (number := getattr(command, "server", -1)) in range(len(state.servers)):
        name, is_its_own = state.server_name(number), isinstance(command, commands.Reported)
        return Source(kind, by or name, name, number if is_its_own else None)
    return Source(kind, by, _request(command))


def _kind_of(command: Command) -> str:
    if isinstance(command, commands.Once):
        return _kind_of(command.command)
    return type(command.decision if isinstance(command, commands.Decided) else command).__name__


def _request(content: object) -> str:
    return f"request {blake2b(msgpack.encode(content), digest_size=6).hexdigest()}"


def note(state: State, void: Void) -> None:
    """The leader has given up, so there is an election. A barred server gets no jobs."""
    ledger = state.ledger
    until_s = ledger.uptime_s + BAR_S
    new = (Bar(source, void.error, ledger.position - 1, until_s) for source in void.sources)
    ledger.bars = (*ledger.bars, *new)[-MOST_BARS:]
    ledger.voids += 1
    ledger.leader = ledger.successor = None
    for number in (it.reporter for it in void.sources if it.reporter is not None):
        why = "set aside, because its report met a bug of Hocket's"
        server = replace(state.servers[number], set_aside=why, set_aside_until_s=until_s)
        state.put_server(number, server)


def in_force(state: State, kind: str | None = None) -> list[Bar]:
    return voids.in_force(state.ledger.bars, state.ledger.uptime_s, kind)


def check(state: State, command: Command) -> None:
    if not (state.ledger.bars and (of_its_kind := in_force(state, _kind_of(command)))):
        return
    source = source_of(state, command)
    found = [bar for bar in of_its_kind if bar.source.party == source.party]
    if len({bar.position for bar in found}) < 2:
        found = [bar for bar in of_its_kind if bar.source.subject == source.subject]
    if found:
        if isinstance(command, commands.Decided) and isinstance(command.decision, Start):
            _set_aside(state, state.jobs.get(command.decision.job), found[-1].until_s)
        raise Refused(BARRED.code, BARRED.message)


def _set_aside(state: State, job: Job | None, until_s: float) -> None:
    """Or the planner would choose it again at once, and others would wait behind it."""
    if job and job.state == "queued" and not (job.array or job.claim or job.backoff.until_s):
        left = words.duration(until_s - state.ledger.uptime_s)
        event = f"is set aside for {left}, because its start met a bug of Hocket's"
        state.put_job(job.with_backoff(until_s=until_s), event)


def recent(state: State) -> list[Bar]:
    return [it for it in state.ledger.bars if state.ledger.uptime_s < it.until_s + SHOWN_S]


def in_words(state: State, bar: Bar) -> str:
    kind, party, subject = bar.source.kind, bar.source.party, bar.source.subject
    what = f"entry {bar.position} of the log was voided, because of {bar.error}"
    whose = " of ".join(filter(None, dict.fromkeys([subject, party])))
    what += f", in {kind}" * bool(kind) + f" ({whose})" * bool(whose)
    left_s = bar.until_s - state.ledger.uptime_s
    return f"{what}, which is barred for {words.duration(left_s)} more" if left_s > 0 else what
