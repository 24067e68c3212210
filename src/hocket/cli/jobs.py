"""The commands that follow a job through its life."""

import shlex
import textwrap
import time
from functools import partial
from itertools import chain, islice
from typing import Annotated

import click

from hocket.cli.log_pages import print_failure, print_log, read_tail
from hocket.cli.options import ByName, ByState, ByTenant, ByUser, JobId, SiteFolder
from hocket.cli.output import AsJson, coloured, note, print_fields, print_json, print_table, say
from hocket.cli.sets import print_parts
from hocket.cli.signatures import Argument, Option
from hocket.client import Client
from hocket.model import size_range, words
from hocket.model.api import FINISHED, JobDetail, JobQuery, JobSummary
from hocket.model.dates import parse_period
from hocket.model.errors import HocketError
from hocket.model.planning import Explanation, Waiting
from hocket.model.pool import DEFAULT_POOL

JOBS_A_PAGE = 1000


class JobFailed(HocketError):
    def __init__(self, job: JobSummary) -> None:
        super().__init__(f"job {job.job} {job.outcome}")
        self.exit_code = job.exit_code or 1


def jobs(
    array: Annotated[
        str | None, Argument(metavar="[ARRAY]", help="List this array's elements.")
    ] = None,
    every: Annotated[bool, Option("--all", "-a", help="Finished jobs too.")] = False,
    state: ByState = None,
    name: ByName = None,
    user: ByUser = None,
    tenant: ByTenant = None,
    pool: Annotated[str | None, Option(help="Only this pool's.")] = None,
    key: Annotated[str | None, Option(help="Only the job that this key made.")] = None,
    search: Annotated[
        str | None, Option(help="Only those with this in their name or command.")
    ] = None,
    since: Annotated[
        str | None, Option(metavar="DATE", help="Those that ended after this, or have not ended.")
    ] = None,
    until: Annotated[
        str | None, Option(metavar="DATE", help="Those that were submitted before this.")
    ] = None,
    idle: Annotated[bool, Option("--idle", help="Only those with unused accelerators.")] = False,
    limit: Annotated[int, Option(min=1, help="Show the newest so many.")] = 100,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """List your waiting and running jobs, an array on one line. An operator sees everyone's."""
    if name == "":  # as from a variable that is not set
        raise HocketError("--name is empty")
    state = state or (None if every or key or array or since or until else "active")
    most = min(limit + 1, JOBS_A_PAGE)
    period = parse_period(since, until)
    query = JobQuery(
        state, user, tenant, key, None, most, name, array, pool, search, *period, idle=idle
    )
    with Client.for_site(site) as client:
        found = list(islice(client.all_jobs(query), limit + 1))
        is_waiting = any("queued" in (job.array or [job.state]) for job in found)
        starts_s = client.estimated_starts() if is_waiting and not as_json else {}
    found, more = found[:limit], found[limit:]
    if as_json:
        print_json(found)
    elif found:
        header = [
            "job",
            "name",
            "user",
            "state",
            "pool",
            "accelerators",
            "priority",
            "time",
            "note",
        ]
        rows = (_row(job, starts_s.get(job.job)) for job in reversed(found))
        print_table(header, rows, usual={"pool": DEFAULT_POOL})
    elif state == "active":
        note("No jobs are queued or running. --all shows finished ones too.")
    else:
        note("No such jobs.")
    if more:
        note(f"These are the newest {limit:,}. --limit shows more.")


def status(job: JobId, site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Show a job: its state, its servers, its plan and its history."""
    with Client.for_site(site) as client:
        detail = client.status(job)
        if as_json:
            print_json(detail)
            return
        waiting = None if detail.first_s is None else client.why(job).explanation
    print_fields(
        _job_fields(detail)
        | _queue_fields(waiting)
        | _loop_fields(detail)
        | _stop_fields(detail)
        | _outage_fields(detail)
    )
    if detail.part:
        fate = "fail apart" if detail.part.fail_apart else "end together if one fails"
        click.secho(f"\nParts, which start together and {fate}", bold=True)
        print_parts(detail)
    click.secho("\nHistory", bold=True)
    for event in detail.history:
        click.echo(f"{_moment(event.at_s)}  {words.printable(event.what)}")


def why(job: JobId, site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Say why a job waits, or why it is where it is and what taking turns does for it."""
    with Client.for_site(site) as client:
        answer = client.why(job)
    if as_json:
        print_json(answer)
    else:
        wrap = textwrap.TextWrapper(width=88, break_on_hyphens=False)
        paragraphs = ("\n".join(map(wrap.fill, each.splitlines())) for each in answer.words)
        say("\n\n".join(paragraphs))


def logs(
    job: JobId,
    follow: Annotated[bool, Option("--follow", "-f", help="Go on until the job ends.")] = False,
    node_rank: Annotated[
        int, Option(min=0, help="Which of the job's servers, counted from 0.")
    ] = 0,
    rank: Annotated[
        int | None, Option(min=0, help="Only the process with this RANK, on whichever server.")
    ] = None,
    attempt: Annotated[int | None, Option(min=1, help="By default the latest.")] = None,
    tail: Annotated[int | None, Option(min=1, help="Begin this many lines from the end.")] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Print what a job wrote on one of its servers, or what one of its processes wrote."""
    with Client.for_site(site) as client:
        detail = client.status(job)
        if detail.array is None and not detail.attempt and not follow:
            note(f"Job {job} is {detail.state}, and has no log.")
            return
        follow = follow and detail.array is None  # reading an array's log is refused, with advice
        read = partial(client.follow_log if follow else client.read_log, rank=rank)
        if tail and detail.attempt:
            offset, pages = read_tail(client, job, node_rank, attempt, tail, rank)
            rest = read(job, node_rank, pages[-1].attempt, pages[-1].next_offset) if follow else ()
            print_log(chain(pages, rest), as_json, offset)
        else:
            print_log(read(job, node_rank, attempt), as_json)


def exit_as(client: Client, job: JobDetail, was_followed: bool = False) -> None:
    if job.state != "succeeded":
        print_failure(client, job, was_followed)
        raise JobFailed(job)


def time_taken(job: JobSummary) -> str:
    """How long it has waited, or else how long its latest attempt has run."""
    began_s = job.submitted_s if job.state == "queued" else job.started_s or job.submitted_s
    until_s = job.finished_s and (job.requeued_s or job.finished_s)
    return words.duration((until_s or time.time()) - began_s)


def _row(job: JobSummary, start_s: float | None) -> list[object]:
    remark = job.reason or ("takes turns" if job.timed and job.state == "running" else "")
    estimate = f"estimated start in {words.roughly(start_s - time.time())}" if start_s else ""
    loan = "borrows" * (job.borrow and job.state not in FINISHED)
    loan += "waits for borrowers to leave" * (job.waits_for == "evictions")
    remark = "; ".join(filter(None, [_elements(job), loan, _unused(job), remark, estimate]))
    asks_for = job.pool, _size(job), job.priority
    return [job.label, job.name, job.user, _state(job), *asks_for, time_taken(job), remark]


def _size(job: JobSummary) -> int | str:
    """What it has, or the range with which it may start."""
    if job.fewest_servers:
        return f"{job.fewest_accelerators}-{job.accelerators}"
    return job.accelerators


def _elements(job: JobSummary) -> str:
    return ", ".join(f"{count:,} {state}" for state, count in (job.array or {}).items())


def _state(job: JobSummary) -> str:
    hung = "" if job.hung_since_s is None else f", {coloured('hung')}"
    return coloured(job.state) + hung + f", {coloured('idle')}" * bool(job.unused_accelerators)


def _unused(job: JobSummary) -> str:
    if not job.unused_accelerators:
        return ""
    since_s = job.use and job.use.idle_since_s
    lasted = f" for {words.duration(time.time() - since_s)}" if since_s else ""
    return f"{words.count(job.unused_accelerators, 'accelerator')} unused{lasted}"


def _job_fields(job: JobDetail) -> dict[str, object]:
    spec = job.spec
    when = "after" if job.state in FINISHED else "for"
    each = spec.one_process_for_each()
    processes = "and its command runs once" if each == "job" else f"one process for each {each}"
    has_range = size_range.has_range(spec)
    scale = job.accelerators / spec.accelerators if has_range else 1
    silent = [task.server_name for task in job.tasks if task.silent]
    return {
        "Job": f"{job.label} ({job.name})" if job.name else job.label,
        "State": f"{coloured(job.state)} {when} {time_taken(job)}",
        "Hung": job.hung_since_s
        and f"no loop for {words.duration(time.time() - job.hung_since_s)}",
        "Idle": _unused(job),
        "Reason": words.printable(job.reason),
        "Warning": words.printable(job.warning),
        "Array": job.array and f"{spec.array}: {_elements(job)}",
        "Dependency": spec.dependency,
        "Exit code": None if job.exit_code is None else str(job.exit_code),
        "Attempt": job.attempt > 1 and str(job.attempt),
        "Restarts": spec.restarts and f"{job.restarts_used} of {spec.restarts} used",
        "User": f"{job.user}, in tenant {job.tenant}, at priority {job.priority}",
        "Borrows": spec.borrow and f"yes, with {words.duration(spec.grace_s)} to leave if evicted",
        "Evicted": job.evictions and job.evictions_in_words,
        "Evicts": words.listing(job.evicts),
        "Command": words.printable(shlex.join(spec.command)),
        "Folder": words.printable(spec.workdir or ""),
        "Output": spec.output,
        "Errors": spec.error,
        "Lost output": words.printable(job.lost_output),
        "Lost script": job.lost_script and "no replica that answers has a sound copy of it",
        "Recipe": job.recipe,
        "Pool": job.pool != DEFAULT_POOL and job.pool,
        "Reservation": spec.reservation,
        "Excludes": spec.exclude,
        "Segment": spec.segment > 1 and f"{spec.segment} servers in one rack",
        "Accelerators": f"{_size(job) if has_range else spec.accelerators}, {processes}",
        "Range": has_range and size_range.as_text(spec) + ", resizable" * spec.resizable,
        "Reserves": job.accelerators > spec.accelerators
        and f"{job.accelerators} accelerators, for their cores or memory",
        "Per server": words.resources(
            job.cores, job.memory_gib, bool(job.accelerators and not job.spec.memory_gib)
        ),
        "Uses": job.use and job.use.in_words,
        "Has used": job.used and job.used.in_words,
        "Image": spec.image,
        "Tap": job.tap and job.tap.in_words,
        "Time limit": spec.time_limit_s
        and words.duration(spec.time_limit_s / scale) + ", then requeued" * spec.requeue_at_limit,
        "Servers": words.listing([task.server_name for task in job.tasks], most=12),
        "Keeps": job.keeps and job.keeps.in_words,
        "Silent": words.listing(silent),
    }


def _queue_fields(waiting: Explanation | None) -> dict[str, object]:
    if not (isinstance(waiting, Waiting) and waiting.first):
        return {}
    if (latest_s := waiting.latest_start_s) is None:
        latest = "none, because it needs servers whose jobs have no time limit"
    else:
        latest = f"{_moment(latest_s)}, in {words.duration(latest_s - time.time())}"
    return {"Queue": "first", "Latest start": latest}


def _moment(at_s: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S %Z", time.localtime(at_s))


def _outage_fields(job: JobDetail) -> dict[str, object]:
    cost = f"{job.outage_s * job.accelerators / 3600:,.2f} accelerator-hours"
    fields: dict[str, object] = {
        "Outages": job.outages and f"{job.outages}, for {words.duration(job.outage_s)} ({cost})"
    }
    for number, each in enumerate(job.latest_outages, job.outages - len(job.latest_outages) + 1):
        lasted = words.duration(each.lasted_s) + ("" if each.is_over else " so far")
        cause = f"lost {each.server_name}" if each.server_name else "failed"
        fields[f"Outage {number}"] = (
            f"{lasted} from {_moment(each.at_s)}, when attempt {each.attempt} {cause}"
        )
    return fields


def _stop_fields(job: JobDetail) -> dict[str, object]:
    limit = words.duration(job.spec.time_to_save_s)
    not_now = job.objection and f"not now: {words.printable(job.objection)}"
    return {
        "Stoppable": job.spec.stoppable
        and (not_now or f"on {job.spec.warning_signal}, with {limit} to save"),
        "Trainer": job.spec.trainer,
        "After a save": job.spec.after_save and words.printable(job.spec.after_save),
        "Checkpoint": job.spec.checkpoint,
        "Flows": job.flows_per_pair
        and f"{job.flows_per_pair} between two of its servers (assumed)",
        "Advice": job.save_every_s and f"save every {words.duration(job.save_every_s)}",
        "A save takes": job.save_stall_s and words.duration(job.save_stall_s),
        "Its steps end": job.expected_left_s and f"in about {words.duration(job.expected_left_s)}",
        "Spared": job.failed_save
        and f"until a job of its recipe saves, because job {job.failed_save} did not",
        **{f"Stop {stop.number}": f"because {stop.reason}. {stop.cost}" for stop in job.stops},
        "Last output": job.stops and job.stops[-1].output,
    }


def _loop_fields(job: JobDetail) -> dict[str, object]:
    fields: dict[str, object] = {}
    if turns := job.plan.turns:
        fields["Plan"] = (
            f"version {job.version}: a turn every {words.ms(turns.period_ms)}, "
            f"at a shift of {words.ms(turns.shift_ms)}"
        )
    elif job.state == "running":
        fields["Plan"] = f"version {job.version}: runs free"
    if job.plan.pins:
        fields["Spines"] = f"pinned for {words.count(len(job.plan.pins), 'pair')} of servers"
    if loop := job.measured:
        fields["Loop"] = (
            f"{words.ms(loop.loop_ms)}: compute {words.ms(loop.compute_ms)}, "
            f"hold {words.ms(loop.hold_ms)}, burst {words.ms(loop.burst_ms)}"
        )
        fields["Drift"] = turns and words.ms(loop.drift_ms)
    if slow := job.straggler:
        fields["Slowest"] = f"{slow.server_name}, by {words.percent(slow.slower_by)}"
    return fields
