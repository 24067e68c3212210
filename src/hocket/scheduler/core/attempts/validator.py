"""The validator: checks each of the planner's decisions against the state, and applies it.

A decision that fails the check is not applied, and the job's next view tells the planner so.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from hocket.model import dates, size_range
from hocket.model.messages import Peer
from hocket.model.plan import Placement
from hocket.model.planning import (
    RecipeLearned,
    Replan,
    RoomKept,
    Standing,
    Start,
    Stop,
    StopReason,
)
from hocket.scheduler.core.attempts import (
    backoff,
    checkpoints,
    cpu_jobs,
    detours,
    earlier_servers,
    gang_ports,
    holds,
    loans,
    resources,
    rooms,
    save_advice,
    stale_plans,
    taps,
    transitions,
    turns,
    vacating,
)
from hocket.scheduler.core.state import calendar, elements, leaving, parts, places, recipes, rights
from hocket.scheduler.core.state.attempt import Attempt, Row, Rows
from hocket.scheduler.core.state.commands import Decided
from hocket.scheduler.core.state.job import Claim, Job
from hocket.scheduler.core.state.plans import describe, put_plan
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State

PLACEMENTS_KEPT = 4  # before the latest; of still earlier attempts, only the servers are
SERVERS_NAMED = 4
BRIEF_SILENCE_S = 10.0  # which may have begun during the planner's round

_WANTS_ROOM = "queued", "stopping"
_STOP_REASONS: dict[StopReason, str] = {
    "room": "its servers complete a good place for {other}",
    "placement": "another place would lose less time to the network",
    "priority": "{other} has a higher priority",
    "emptying": "it fits on another server, which leaves a whole one for the waiting jobs",
    "growth": "it can now have more of the servers that it asked for",
    "reservation": "{other} needs its cores or memory, on a server that is reserved for that job",
}


def carry_out(state: State, command: Decided) -> None:
    if command.generation != state.ledger.generation:
        return
    stale_plans.note_decision(state, command)
    if isinstance(command.decision, RecipeLearned):
        recipes.remember(state, command.decision)
        return
    job = state.jobs.get(command.decision.job)
    if job and _is_revised(job, command):
        return
    match command.decision, job:
        case Start() as start, Job() as job if start.others or job.starts_with > 1:
            _start_set(state, job, start, command)
        case Start() as start, Job(state="queued", array=None, claim=None) as job:
            _start_all(state, [job], [start], command.while_loading)
        case Replan() as replan, Job(claim=Claim() as claim) as job:
            claim = replace(claim, plan=replan.plan, profile=replan.profile, untimed=False)
            state.put_job(job.with_claim(claim))
        case Replan() as replan, Job(is_placed=True, latest=Attempt(partly_released=False)) as job:
            _replan(state, job, replan)
        case Stop() as stop, Job(
            state="starting" | "running", latest=Attempt(partly_released=False)
        ) as job:
            _stop(state, job, stop)
        case RoomKept() as room, Job() as job if job.state in _WANTS_ROOM or job.latest.proposal:
            rooms.note_decision(state, job, room)
        case Standing() as standing, Job(state="queued", array=None) as job:
            state.put_job(replace(job, standing=standing), _putting_off(state, job, standing))


def _is_revised(job: Job, command: Decided) -> bool:
    """Whether it has changed since the planner heard of it."""
    return command.seen is not None and command.seen < job.revised and job.state == "queued"


def settle_claims(state: State) -> None:
    for name, has_failed in loans.touched(state):
        settle_claim(state, state.jobs[name], is_in_doubt=has_failed)


def settle_claim(state: State, job: Job, is_in_doubt: bool = True) -> None:
    """Starts a job whose borrowers have left. Much may have changed, so it is checked again."""
    if not job.claim:
        return
    claim = loans.with_emptied_counted(state, job.claim)
    is_empty = claim.emptied == len(claim.placement.servers)
    if is_empty and all(state.servers[number].usable for number in claim.placement.servers):
        job = state.put_job(job.with_claim(None))
        start = Start(job.id, claim.placement, claim.plan, claim.profile)
        _start_all(state, [job], [start], claim.untimed)
    elif is_empty or is_in_doubt:
        loans.wait_or_give_up(state, job, claim)
    elif claim is not job.claim:
        state.put_job(job.with_claim(claim))


def _putting_off(state: State, job: Job, standing: Standing) -> str | None:
    old = job.standing
    if not old or old.latest_start_s is None or standing.first_s != old.first_s:
        return None
    if standing.latest_start_s is None:
        return "lost its latest start, for a reservation or a longer time limit"
    date = dates.in_utc(state.ledger.date_of(standing.latest_start_s))
    told = f"had its latest start put off to {date}, for a reservation or a longer time limit"
    return told if standing.latest_start_s > old.latest_start_s else None


def objection(state: State, job: Job, placement: Placement) -> str | None:
    """Why the job cannot be put there, once any borrowers have been evicted for it."""
    cluster, spec = state.ledger.cluster, job.spec
    pool, sizes = cluster.pool(spec.pool), job.sizes(cluster)
    accelerators = _size(placement) if _size(placement) in sizes else sizes[0]
    servers, slots = set(placement.servers), set(placement.slots)
    wanted = pool.servers_for(accelerators) if accelerators else spec.servers
    if not len(servers) == len(placement.servers) == wanted:
        return "it has the wrong number of servers"
    if not len(slots) == len(placement.slots) == accelerators // len(servers):
        return "it has the wrong number of slots"
    if not all(0 <= slot < pool.accelerators_per_server for slot in slots):
        return "it names a slot that does not exist"
    for number in placement.servers:
        is_usable = 0 <= number < cluster.servers and state.servers[number].usable
        if not (is_usable or (job.backoff.met_a_silence and _was_just_lost(state, number))):
            return f"server {number} is not usable"
        if reason := _lack_of_room(state, job, number, slots):
            return reason
    if reason := places.objection(state, job, placement):
        return reason
    if not cluster.keeps_segments(placement.servers, spec.segment):
        return "it splits a segment"
    if placement.flows and placement.flows not in cluster.flow_counts:
        return "it has more or fewer flows than the site allows"
    return None


def _was_just_lost(state: State, number: int) -> bool:
    """Among thousands, some server often was. So a gang is refused for that only once in a row.

    It then waits on standby, from which it is withdrawn if the server stays silent.
    """
    if number not in state.silent:
        return False
    server = state.servers[number]
    is_brief = state.ledger.uptime_s - server.silent_since_s <= BRIEF_SILENCE_S
    return is_brief and replace(server, replica=0).usable


def _lack_of_room(state: State, job: Job, number: int, slots: set[int]) -> str | None:
    for task in state.servers[number].tasks:
        if not slots.isdisjoint(task.slots) and (
            job.spec.borrow or not state.jobs[task.job].spec.borrow
        ):
            return f"job {task.job} holds those slots on server {number}"
    if other := loans.claimant(state, number, slots):
        return f"job {other} claims those slots on server {number}"
    if job.spec.borrow and (other := cpu_jobs.exposed_in_its_reservation(state, number)):
        return f"it could end job {other}, for which server {number} is reserved"
    return None if slots else cpu_jobs.objection(state, job, number)


def _size(placement: Placement) -> int:
    return len(placement.servers) * len(placement.slots)


def _over_quota(state: State, job: Job, placement: Placement) -> str | None:
    ledger, tenant = state.ledger, job.spec.tenant
    limits, held, what = ledger.quotas, state.held_by, "quota"
    if job.spec.borrow:
        limits, held, what = ledger.borrow_limits, state.borrowed_by, "limit on loans"
    if tenant not in limits or not placement.slots:
        return None
    if state.quotas_in_doubt:
        return f"the tenant {tenant} may hold its {what} on {state.unheard_server()}"
    is_over = _size(placement) > limits[tenant] - held[tenant]
    return f"the tenant {tenant} would be over its {what}" if is_over else None


def _start_set(state: State, job: Job, first: Start, command: Decided) -> None:
    """If parts are in each other's way, `sets` withdraws those that were placed."""
    starts, own = (first, *first.others), parts.unfinished(state, job)
    if sorted(each.job for each in starts) != sorted(each.id for each in own):
        return
    for each in own:
        is_waiting = each.state == "queued" and not (each.claim or _is_revised(each, command))
        if not (is_waiting and each.starts_with == len(own)):
            return
    _start_all(state, own, starts, command.while_loading)


def _start_all(state: State, own: list[Job], starts: Sequence[Start], untimed: bool) -> None:
    """`own` are as before this decision, whose own latest start must not end their pause."""
    if not all(_may_start(state, state.jobs[each.job], each) for each in starts):
        return
    if loans.puts_off(state, own, starts):
        return
    for place, start in enumerate(sorted(starts, key=lambda each: bool(each.placement.slots))):
        if place and not _may_start(state, state.jobs[start.job], start):  # beside those before
            return
        _start(state, state.jobs[start.job], start, untimed)
    if len(own) > 1:
        loans.note_the_sets_wait(state, [state.jobs[each.id] for each in own])


def _may_start(state: State, job: Job, start: Start) -> bool:
    """If not, the job is held or handed back."""
    if rights.bars(state, job):
        holds.hold_barred(state, job)
        return False
    if elements.lacking_key(state, job):
        holds.hold(state, job, "key")
        return False
    placement = start.placement
    if start.standing not in (None, job.standing):
        job = state.put_job(replace(job, standing=start.standing))
    if reason := objection(state, job, placement) or _over_quota(state, job, placement):
        _hand_back(state, job, reason)
        is_first = len(placement.servers) > 1 and state.silent and not job.backoff.met_a_silence
        if is_first and any(_was_just_lost(state, number) for number in placement.servers):
            state.put_job(job.with_backoff(met_a_silence=True))
    elif resources.count_again(state, job, placement):
        _hand_back(state, job, "a server has less than when it was submitted")
    elif backoff.steer_away(state, job, placement):
        _hand_back(state, job, "jobs keep failing, or are slow, on a server")
    else:
        return True
    return False


def _start(state: State, job: Job, start: Start, untimed: bool) -> None:
    if not loans.claim(state, job, start, untimed, names(state, start.placement)):
        _place(state, job, start, untimed)


def _place(state: State, job: Job, start: Start, untimed: bool) -> None:
    ledger, placement = state.ledger, start.placement
    if not job.latest.number:
        state.changes.waits_s.append((job.spec.tenant, ledger.uptime_s - job.queued_uptime_s))
    job = with_latest_kept(state, checkpoints.resume(state, job))
    job = job.with_backoff(met_a_silence=False) if job.backoff.met_a_silence else job
    needs_a_secret = ledger.keys and (len(placement.servers) > 1 or job.spec.runs_once)
    if (key_name := ledger.keys[0] if needs_a_secret else "") or job.latest.number:
        job = job.with_totals(key_name=key_name, consumed_before=job.totals.consumed)
    attempt = new_attempt(state, job, placement, untimed)
    plan = turns.allowed(state, job, start.plan)
    placed = replace(
        _with_its_latest_counted(job),
        reason="",
        attempt=attempt.number,
        latest=attempt,
        room=(),
        version=max(job.version + 1, ledger.first_version),
        plan=plan,
        profile=start.profile,
    )
    sentence = f"was placed on {names(state, placement)}"
    sentence += f", {describe(plan)}" if placement.slots else ""
    if spec_range := size_range.has_range(job.spec) and size_range.as_text(job.spec):
        sentence += f"; it has {attempt.accelerators} accelerators, of {spec_range}"
    if ledger.calendar and (hit := calendar.ahead_of(state, placed)):
        if not (job.spec.borrow or leaving.is_sure_to_save(ledger, job)):  # or it may decline
            placed = placed.with_attempt(leaves_by_s=hit.start_s)
        sentence += f", until {hit.title} begins at {dates.in_utc(hit.start_s)}"
    transitions.move(state, placed, "place", sentence)
    if placement.slots:
        cpu_jobs.make_way(state, job, placement)


def with_latest_kept(state: State, job: Job) -> Job:
    """Remembers where the job's latest attempt ran, so that its logs can still be found."""
    if not job.latest.number:
        return job
    if len(job.earlier) == PLACEMENTS_KEPT:
        job = earlier_servers.with_oldest_noted(state, job)
    earlier = (*job.earlier, (job.latest.number, job.placement))
    return replace(job, earlier=earlier[-PLACEMENTS_KEPT:])


def _with_its_latest_counted(job: Job) -> Job:
    startup_s = job.latest.startup_s or job.habits.startup_s
    job = job.with_habits(startup_s=startup_s)
    return job.with_totals(withdrawn=job.never_ran) if job.latest.never_ran else job


def new_attempt(
    state: State,
    job: Job,
    placement: Placement,
    untimed: bool = False,
    seats: Mapping[int, int] = {},
) -> Attempt:
    """Reserves the slots and the port of the job's next attempt."""
    ledger, attempt, is_gang = state.ledger, job.attempt + 1, len(placement.servers) > 1
    peers = []
    for node_rank, number in enumerate(placement.servers):
        server = state.servers[number]
        seat = 0 if placement.slots else seats.get(number) or cpu_jobs.free_seat(state, server)
        port = server.first_port + (seat or min(placement.slots))
        rack, pod = ledger.cluster.place_of(number)
        peers.append(Peer(number, server.address, port, rack, pod, server.machine.ipv4))
        task = Task(job.id, attempt, node_rank, placement.slots, seat)
        state.put_server(number, replace(server, tasks=(*server.tasks, task)))
    interfaces = {state.servers[number].machine.interfaces for number in placement.servers}
    return Attempt(
        attempt,
        placement,
        Rows.of([Row(number) for number in placement.servers]),
        scale=_size(placement) / job.most_accelerators if size_range.has_range(job.spec) else 1.0,
        peers=tuple(peers),
        gang_port=gang_ports.take(state, job.id, placement.servers[0]) if is_gang else 0,
        untimed=untimed,
        has_interfaces=bool(placement.flows) and len(interfaces) == 1 and all(interfaces),
        detours=detours.of(state, peers) if is_gang and placement.slots else (),
        tap=taps.for_attempt(state, job, placement),
        advice=save_advice.advise(state, job, len(placement.servers)),
        placed_s=ledger.at_s,
        placed_uptime_s=ledger.uptime_s,
        standby=True,
        limit_version=1,
        in_kept_room=bool(job.keeps_until_s),
    )


def _stop(state: State, job: Job, stop: Stop) -> None:
    other = f"job {stop.for_job}" if stop.for_job else "another job"
    way = vacating.vacate(state, job, "planner", _STOP_REASONS[stop.reason].format(other=other))
    if way.why_not:
        _hand_back(state, job, f"it may not be stopped: {way.why_not}")
        rooms.note_refused_stop(state, stop.for_job)


def _hand_back(state: State, job: Job, reason: str) -> None:
    state.changes.notes.append(f"Job {job.id} goes back to the planner, because {reason}.")


def _replan(state: State, job: Job, replan: Replan) -> None:
    job = replace(job.with_attempt(untimed=False), profile=replan.profile)
    if (plan := turns.allowed(state, job, replan.plan)) == job.plan:
        state.put_job(job)
    else:
        put_plan(state, job, plan)


def names(state: State, placement: Placement) -> str:
    first = ", ".join(map(state.server_name, placement.servers[:SERVERS_NAMED]))
    more = len(placement.servers) - SERVERS_NAMED
    return f"{first} and {more} more" if more > 0 else first
