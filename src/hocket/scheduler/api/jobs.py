"""The routes about jobs."""

import asyncio
from typing import Literal

from msgspec.structs import asdict, replace

from hocket.model import api, routes
from hocket.model.batch import LOST_SCRIPT, Script, only_serves
from hocket.model.calendar import own_of
from hocket.model.flow_settings import job_factor
from hocket.model.flows import describe_outflows
from hocket.model.job_control import (
    JobChange,
    JobRelease,
    JobUpdate,
)
from hocket.model.messages import RELEASED_ATTEMPTS, LogChunk, ReadLog
from hocket.model.planning import Running, Waiting
from hocket.model.spec import JobSpec
from hocket.scheduler.api import bad_hardware, calendar, loan_reasons, sets, time_limits
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.job_lists import with_use
from hocket.scheduler.api.job_summaries import sized, summary
from hocket.scheduler.api.reasons import Circumstances, explain
from hocket.scheduler.api.sharing import estimated_starts
from hocket.scheduler.core.attempts import (
    checkpoints,
    expected_ends,
    holds,
    rooms,
    stop_proposals,
)
from hocket.scheduler.core.attempts.earlier_servers import known_runs, servers_of
from hocket.scheduler.core.state import commands, pools, scripts, tickets
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.recipes import recipe_of
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.totals import Outage
from hocket.scheduler.history import recall
from hocket.scheduler.replica import Replica
from hocket.scheduler.timeouts import RECONNECTING_S, now_s

handlers = Handlers()


@handlers.of(routes.SUBMIT)
async def submit(call: Call[api.Submission]) -> api.Acknowledgement:
    key = call.input.key
    spec, *others = (_as_taken(call, each) for each in (call.input.spec, *call.input.parts))
    if spec.dependency:
        spec = replace(spec, dependency=await sets.on_whole_sets(call.replica, spec.dependency))
    limited, issued_ms = not call.is_operator, call.credential.issued_ms
    command = commands.Submit(call.caller.name, key, spec, limited, recipe_of(spec), issued_ms)
    command = replace(command, parts=tuple(each.without_secrets() for each in others))
    return await recall.submit(call.replica.history, call.replica.write, command, call.replica.keys)


def _as_taken(call: Call[api.Submission], spec: JobSpec) -> JobSpec:
    if spec.exclude:  # read here first, where the time counts against its user's share
        spec = replace(spec, exclude=pools.by_server_names(call.replica.state, spec.exclude))
    _check_checkpoint(spec)
    if scripts.is_named(spec):  # the history would take it for the name of a script that it lost
        raise Refused("malformed", "the script is only a comment; give it a command")
    if spec.accelerators and not spec.flow_factor:
        keeps_the_usual = spec.runs_once and not spec.batch  # see `for_whole_steps`
        factor = job_factor(spec.whole_env, spec.code, {}) or int(keeps_the_usual)
        spec = replace(spec, flow_factor=factor)
    return spec


def _check_checkpoint(spec: JobSpec) -> None:
    if spec.checkpoint and not spec.lasting_checkpoint:
        raise Refused(
            "impossible",
            f"the next attempt would not find the checkpoint {spec.checkpoint}; give the job a "
            "`workdir` or an absolute `checkpoint`, on a shared file system",
        )
    if spec.requeue_at_limit and not spec.checkpoint:
        raise Refused(
            "impossible",
            "--requeue-at-limit needs --checkpoint, or a job that saves nothing would repeat the "
            "same work for ever",
        )


@handlers.of(routes.HOLD)
async def hold(call: Call[api.Input]) -> api.Done:
    job = await call.job()
    return await call.change_job(job, commands.PutOnHold(job.id, call.caller.name))


@handlers.of(routes.RELEASE)
async def release(call: Call[JobRelease]) -> api.Done:
    job = await call.job()
    if call.is_operator:
        check_agents_have_called(call.replica)
    by_user, issued_ms = not call.is_operator, call.credential.issued_ms
    command = commands.Release(
        job.id, call.caller.name, by_user, issued_ms, call.input.accelerators
    )
    return await call.change_job(job, command)


def agents_have_called(replica: Replica) -> bool:
    """A server that a restored backup lacks is known only once its agent calls."""
    ledger = replica.state.ledger
    is_recent = ledger.restored_s and ledger.uptime_s < ledger.recovery.uptime_s + RECONNECTING_S
    return not is_recent and replica.restored_s == ledger.restored_s  # the log may not know yet


def check_agents_have_called(replica: Replica) -> None:
    if not agents_have_called(replica):
        raise Refused("retry_later", "agents have not had time to call since the restore")


@handlers.of(routes.UPDATE)
async def update(call: Call[JobChange]) -> api.Done:
    job, limited = await call.job(), not call.is_operator
    asked = call.input
    change = JobUpdate(asked.priority, asked.time_limit_s, asked.name, asked.trainer)
    began_s = now_s()
    command = commands.Update(job.id, call.caller.name, change, limited, asked.longer_by_s)
    done = await call.change_job(job, replace(command, is_of_one_part="+" in call.path["job"]))
    if asked.time_limit_s or asked.longer_by_s:
        reached = [it.id for it in sets.named(call.replica, call.path["job"], job)]
        done = await time_limits.once_taken(call.replica, reached, done, began_s)
        time_limits.check_is_safe(call.replica.state, reached, done)
    return done


@handlers.of(routes.REQUEUE)
async def requeue(call: Call[api.Input]) -> api.Done:
    job = await call.single_job()
    return await call.change_job(job, commands.Requeue(job.id, call.caller.name))


@handlers.of(routes.JOB_TIMING)
async def switch_timing(call: Call[api.Switch]) -> api.Done:
    job = await call.job()
    return await call.change_job(job, commands.SwitchTiming(job.id, call.input.on))


@handlers.of(routes.STATUS)
async def status(call: Call[api.Input]) -> api.JobDetail:
    job = await call.job()
    if job.is_placed:
        await call.replica.summaries.refresh([job.id])
        job = await recall.find(call.replica.history, job.id)
    shown = await with_its_set(call.replica, job)
    return sets.with_what_it_would_end(call.replica.state, job, shown)


@handlers.of(routes.SCRIPT)
async def script(call: Call[api.Input]) -> Script:
    job = await call.job()
    if job.spec.part and job.spec.batch and only_serves(job.spec.batch.script):
        job = await call.job(job.spec.part.first(job.id))
    if not job.spec.batch or job.spec.batch.script in (LOST_SCRIPT, tickets.NO_SCRIPT):
        why = "it is lost" if job.spec.batch else "it is no batch job"
        raise Refused("not_found", f"job {job.id} has no script, since {why}")
    return Script(job.spec.batch.script)


async def with_its_set(replica: Replica, job: Job) -> api.JobDetail:
    shown = detail(replica, job)
    if not job.spec.part:
        return shown
    own = [job if it.id == job.id else it for it in await sets.parts_of(replica, job)]
    with_the_set = tuple(it.id for it in own if it.backoff.cancelled_with_its_set)
    shown = replace(shown, cancelled_with_the_set=with_the_set)
    return replace(
        shown,
        parts=tuple(summary(replica.state, it, with_nodes=True, with_runs=True) for it in own),
    )


@handlers.of(routes.WHY)
async def why(call: Call[api.Input]) -> api.Why:
    replica, job = call.replica, await call.job()
    if job.is_placed:
        await replica.summaries.refresh([job.id])
    is_planned = job.is_placed or job.id in replica.state.by_state["queued"]
    explanation = await replica.explain(job.id) if is_planned else None
    may_start = isinstance(explanation, Waiting) or job.array
    estimated_s = (await estimated_starts(call)).get(job.id) if may_start else None
    seems_alone = isinstance(explanation, Running) and not explanation.neighbours
    overloaded = await _overloaded(call, job) if seems_alone else {}
    job, cluster = await recall.find(replica.history, job.id), replica.state.ledger.cluster
    shown = await with_its_set(replica, job)
    if isinstance(explanation, Running) != job.is_placed or job.is_finished:
        explanation, overloaded = None, {}
    neighbours = overloaded | (explanation.neighbours if isinstance(explanation, Running) else {})
    servers = job.placement.servers if job.is_placed else ()
    answer = api.Why(
        job=shown,
        explanation=explanation,
        racks=sorted(cluster.racks_of(servers)),
        shared_links=[
            api.SharedLink(link, cluster.link_name(link), jobs)
            for link, jobs in sorted(neighbours.items())
            if jobs
        ],
        measured_loss=replica.telemetry.loss(job.id) if job.is_placed else job.latest.loss or None,
        overloaded_alone=tuple(cluster.link_name(n) for n, jobs in overloaded.items() if not jobs),
        estimated_start_s=estimated_s,
        bad_hardware=tuple(bad_hardware.under(replica, job)),
        slowed_bursts_ms=replica.telemetry.slowed_bursts_ms(job.id),
        pods=tuple(sorted(cluster.pods_of(servers))),
    )
    ledger, policy = replica.state.ledger, call.services.policy
    counters = replica.state.counters.of_pool[sets.as_it_waits(shown, explanation).pool]
    now = Circumstances(
        replica.clock(),
        counters.free_slots,
        policy,
        ledger.timing,
        ledger.borrow_limits if job.spec.borrow else ledger.quotas,
        counters.by_state,
        has_pools=len(cluster.pools) > 1,
        unheard_server=replica.state.unheard_server() if replica.state.quotas_in_doubt else None,
        last_end=job.stop_cause,
        dead_links=bad_hardware.dead_links(replica.state),
        has_its_reservation=bool(own_of(job.request, ledger.calendar, ledger.date_s)),
    )
    more = (
        *calendar.explain(replica.state, job),
        *loan_reasons.explain(replica.state, job, answer.job),
    )
    return replace(answer, words=(*explain(answer, now), *more))


async def _overloaded(call: Call[api.Input], job: Job) -> dict[int, tuple[str, ...]]:
    """The job's links that `hocket links` shows as overloaded, with the other jobs on each.

    Until a job's spines are seen, the planner's idea of its links is a guess that may miss these.
    """
    if len({peer.rack for peer in job.latest.peers}) < 2:
        return {}
    survey = await call.services.link_loads.survey(call.replica.state)
    return {
        number: tuple(other for other in survey.links[number].jobs if other != job.id)
        for number in survey.overloaded.get(job.id, ())
    }


@handlers.of(routes.LOOPS)
async def loops(call: Call[api.Input]) -> api.Loops:
    return api.Loops(await call.replica.summaries.samples((await call.job()).id))


@handlers.of(routes.FLOWS)
async def flows(call: Call[api.Input]) -> api.JobFlows:
    job = await call.single_job()
    by_source = {one.source: one for one in call.replica.flows.of(job.id)}
    servers = job.placement.servers if by_source else ()
    outflows = [by_source[server] for server in servers if server in by_source]
    cluster = call.replica.state.ledger.cluster
    traffic = await asyncio.to_thread(describe_outflows, cluster, servers, outflows)
    spans_pods = len(cluster.pods_of(servers)) > 1
    pods = {server: cluster.place_of(server)[1] for server in servers if spans_pods}
    return api.JobFlows(outflows, traffic, pods)


@handlers.of(routes.ATTEMPTS)
async def attempts(call: Call[api.Input]) -> api.Attempts:
    job, name = await call.job(), call.replica.state.server_name
    runs = () if job.array else known_runs(job)
    return api.Attempts([api.AttemptRange(a, b, list(map(name, ran))) for a, b, ran in runs])


@handlers.of(routes.LOG)
async def log(call: Call[api.LogQuery]) -> api.LogPage:
    job, query, state = await call.single_job(), call.input, call.replica.state
    attempt = job.attempt if query.attempt is None else query.attempt
    pool = state.ledger.cluster.pool(job.spec.pool)
    servers, most = servers_of(job, attempt), job.spec.servers_of(pool.accelerators_per_server)
    slots = job.spec.accelerators // most
    node_rank, rank = _log_of(job, query, len(servers or ()) or most, slots)
    if servers is None:
        if query.attempt:
            raise Refused("not_found", f"no log is known of attempt {attempt} of job {job.id}")
        return api.LogPage(attempt, b"", 0, 0, 0, complete=job.is_finished)

    number = servers[node_rank]
    progress = job.latest.progress(node_rank) if attempt == job.latest.number else "may have run"
    read = ReadLog(0, job.id, attempt, query.offset, query.limit_bytes, rank, job.user, job.key)
    if progress in ("ran", "may have run"):
        read = replace(read, submitted_s=job.submitted_s)
    chunk = await _fetch(call.replica, number, read)
    if chunk.missing and progress == "ran":
        how = "was removed, with" if state.servers[number].removed else "no longer has"
        raise Refused("not_found", f"{state.server_name(number)} {how} the log")
    gone = progress not in ("starting", "running")
    end = chunk.offset + len(chunk.data)
    complete = gone and end >= chunk.size_bytes
    missing = chunk.missing and progress in ("running", "may have run")
    missing |= complete and (attempt, node_rank) in job.short_logs
    may_be_short = complete and chunk.unsealed and progress != "never ran"
    return api.LogPage(
        attempt, chunk.data, chunk.offset, end, chunk.size_bytes, complete, missing, may_be_short
    )


async def _fetch(replica: Replica, number: int, read: ReadLog) -> LogChunk:
    if replica.state.servers[number].removed:  # its agent is never let in again
        if replica.read_left_log:
            return await asyncio.to_thread(replica.read_left_log, number, read)
        return LogChunk(0, max(0, read.offset), b"", 0, missing=True)
    if (chunk := await replica.read_log(number, read)) is None:
        how = "is silent" if replica.state.servers[number].replica is None else "did not answer"
        name = replica.state.server_name(number)
        raise Refused("unavailable", f"the log is on {name}, which {how}")
    return chunk


def _log_of(job: Job, query: api.LogQuery, servers: int, slots: int) -> tuple[int, int | None]:
    """The node rank of the server that has the log, and a rank if it is one of several there."""
    if query.rank is None:
        if query.node_rank >= servers:
            raise Refused("not_found", f"job {job.id} has no server of node rank {query.node_rank}")
        return query.node_rank, None
    if query.node_rank:
        raise Refused("malformed", "give a rank or a node rank, but not both")
    each = job.spec.processes_on_a_server(slots)
    if query.rank >= each * servers:
        raise Refused("not_found", f"job {job.id} has ranks 0 to {each * servers - 1}")
    return query.rank // each, query.rank if each > 1 else None


def detail(replica: Replica, job: Job) -> api.JobDetail:
    track = replica.telemetry.tracks.get(job.id)
    own_flows = job.spec.flow_factor * replica.state.ledger.cluster.flows_per_pair
    shown = with_use(replica.uses, summary(replica.state, job, with_nodes=True, with_runs=True))
    return api.JobDetail(
        **asdict(sized(replica.state, job, shown)),
        spec=job.spec.as_shown(),
        tasks=[_task_view(replica.state, job, number) for number in job.placement.servers],
        slots=job.placement.slots,
        timing=job.timing,
        tap=job.latest.tap,
        version=job.version,
        plan=job.plan,
        profile=job.profile,
        measured=track.freshest.latest.report if track else None,
        history=[api.JobEvent(job.submitted_s, f"was submitted by {job.user}"), *job.history],
        restarts_used=job.restarts_used,
        earlier_runs=_earlier_runs(job),
        recipe=job.recipe,
        first_failed=job.array.first_failed if job.array else "",
        awaits=tuple(dict.fromkeys(one.job for one in job.awaits)),
        straggler=_straggler(replica, job),
        stops=checkpoints.shown_stops(replica.state, job),
        objection=stop_proposals.objection(replica.state, job),
        warning=job.latest.warning,
        outages=job.totals.outages.count,
        outage_s=job.totals.outages.total_s(replica.state.ledger.uptime_s),
        latest_outages=tuple(_outage(replica.state, each) for each in job.totals.outages.latest),
        flows_per_pair=own_flows or job.placement.flows,
        save_every_s=job.latest.advice.every_s if job.latest.advice else 0,
        save_stall_s=job.habits.save_stall_s,
        expected_left_s=expected_ends.left_s(replica.state, job),
        failed_save=replica.state.ledger.failed_save(job),
        backoff_s=max(0.0, job.backoff.until_s - replica.state.ledger.uptime_s),
        avoids=tuple(
            map(replica.state.server_name, job.backoff.avoid if job.state == "queued" else ())
        ),
        room=() if job.keeps_until_s else tuple(map(replica.state.server_name, job.room)),
        saved_run_s=job.latest.saved_run_s,
        evicts=loan_reasons.evicted_by(replica.state, job),
        keeps=rooms.view(replica.state, job),
        lost_output=job.lost_output,
        cannot_be_released=holds.is_for_good(replica.state, job),
        lost_script=bool(job.spec.batch and job.spec.batch.script == LOST_SCRIPT),
        failed_rank=None if job.state == "cancelled" else job.latest.outcome.failed_rank,
    )


def _earlier_runs(job: Job) -> int:
    """As in its latest `Launch`, or in its next. After a restore nobody knows how many."""
    if job.attempt >= RELEASED_ATTEMPTS:
        return 1
    latest_counts = job.state in api.PENDING and job.stop_cause != "withdrawal"
    return max(0, job.attempt - 1 - job.totals.withdrawn + latest_counts)


def _straggler(replica: Replica, job: Job) -> api.Straggler | None:
    if job.is_hung or (found := replica.telemetry.straggler(job.id)) is None:
        return None
    node_rank, slower_by = found
    server = job.placement.servers[node_rank]
    return api.Straggler(server, replica.state.server_name(server), slower_by)


def _outage(state: State, outage: Outage) -> api.JobOutage:
    ledger, is_over = state.ledger, outage.lasted_s is not None
    lasted_s = ledger.uptime_s - outage.since_s if outage.lasted_s is None else outage.lasted_s
    name = "" if outage.server is None else state.server_name(outage.server)
    return api.JobOutage(outage.attempt, outage.at_s, lasted_s, is_over, name)


def _task_view(state: State, job: Job, number: int) -> api.TaskView:
    server, name = state.servers[number], state.server_name(number)
    if (task := server.task_of(job.id)) is None:
        return api.TaskView(number, name, "gone", silent=False)
    stage: Literal["running", "starting"] = "running" if state.row_of(task).started else "starting"
    return api.TaskView(number, name, stage, silent=server.replica is None)
