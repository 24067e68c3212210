"""The planner's reasons, which are data, put into plain words."""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from hocket.model import size_range, words
from hocket.model.api import FINISHED, JobDetail, ServerState, Why
from hocket.model.arrays import id_order
from hocket.model.planning import Policy, Running, Source, Waiting
from hocket.scheduler.api import cpu_reasons, sets, waits
from hocket.scheduler.core.state.attempt import StopCause

TOO_SMALL_TO_TELL = 0.0005
LINKS_NAMED = 4
STOPS_TOLD = 3

_SET_ASIDE = "the planner has failed on it. An operator finds the error in the leader's log."
_SOURCES: dict[Source, str] = {
    "measured": "as measured while it runs",
    "remembered": "as remembered from earlier jobs of its recipe",
    "declared": "as declared by its user",
    "guess": "which is only a guess",
}


class Circumstances(NamedTuple):
    now_s: float
    free_accelerators: int  # in the job's pool
    policy: Policy
    timing: bool
    quotas: Mapping[str, int]  # for a borrower, the limits on borrowing
    servers: Mapping[ServerState, int]  # how many of that pool are in each state
    has_pools: bool = False
    unheard_server: str | None = None  # since a restore
    last_end: StopCause | None = None  # of the job's latest attempt
    has_its_reservation: bool = True  # and not only another of that name
    dead_links: Sequence[str] = ()


def explain(why: Why, cluster: Circumstances) -> Iterator[str]:
    job = why.job
    yield from sets.explain(job, why.explanation)
    if job.array is not None:
        yield from waits.of_array(job)
        yield from _idle(job, cluster.now_s)
        yield from _estimate("Its next element", why.estimated_start_s, cluster.now_s)
    elif job.state == "held" or (job.state == "queued" and job.reason):
        yield from waits.of_job(job)
    elif job.state == "queued":
        yield from _queued(
            asking := sets.as_it_waits(job, why.explanation), why.explanation, cluster
        )
        if cluster.has_pools:
            yield f"It asks for the pool {asking.pool}, which has its own queue and servers."
        yield from _promise(why.explanation, cluster.now_s)
        yield from _estimate("It", why.estimated_start_s, cluster.now_s)
        yield from _out_of_service(why.explanation, cluster.servers)
        yield from _dead_links(job, why.explanation, cluster.dead_links)
        yield from _servers_in_view(job)
    elif job.state in FINISHED:
        yield f"Job {job.job} {job.outcome}."
    elif job.state == "stopping":
        yield f"Job {job.job} is stopping: {job.reason}."
        yield _awaited(job)
        yield from _kept(job)
    else:
        if job.hung_since_s is not None:
            yield _hung(job, cluster.now_s - job.hung_since_s)
        yield from _idle(job, cluster.now_s)
        yield _place(why)
        if len(why.racks) > 1 and job.accelerators:
            yield from _network(why, cluster)
        yield from _slowdowns(why)
        if job.use:
            yield f"It uses {job.use.in_words}."
        if job.state == "starting" or any(task.silent for task in job.tasks):
            yield _awaited(job)
    yield from _warning(job)
    yield from _spare_slots(job)
    yield from _size(job)
    if why.measured_loss is not None:
        lost = words.percent(why.measured_loss)
        yield (
            f"As measured, it has lost {lost} of its time to waits for its turn, and to bursts "
            "that took longer than planned."
        )
    yield from _stops(job)


def _slowdowns(why: Why) -> Iterator[str]:
    if why.slowed_bursts_ms:
        now, best = map(words.ms, why.slowed_bursts_ms)
        guess = (
            " The cause is not known: it may be other traffic, a slow link, or that it sends more."
        )
        cause = "" if why.bad_hardware else guess
        yield f"As measured, its bursts take {now}, where they once took {best}.{cause}"
    for bad in why.bad_hardware:
        stays = (
            f"stays there, because {bad.stays_because}" if bad.stays_because else "is to leave it"
        )
        yield f"It uses {bad.name}, which {bad.fault}. The job {stays}."
    if slow := why.job.straggler:
        yield (
            f"In nearly every loop the others wait for {slow.server_name}, whose compute takes "
            f"{words.percent(slow.slower_by)} longer. It may be slow, have more to do, or wait "
            "for something between bursts, such as its data."
        )


def _spare_slots(job: JobDetail) -> Iterator[str]:
    if (spare := job.accelerators - job.spec.accelerators) > 0 and job.state not in FINISHED:
        yield words.spare_slots(job.job, job.spec.accelerators, spare)


def _size(job: JobDetail) -> Iterator[str]:
    if not size_range.has_range(spec := job.spec) or job.state in FINISHED:
        return
    sizes = size_range.as_text(spec)
    if job.fewest_servers:
        yield f"It may start with {sizes} accelerators. With fewer, its time limit is longer."
        return
    later = (
        "A later attempt may have another."
        if spec.resizable
        else "It keeps that size, since it was not submitted as --resizable."
    )
    yield f"Its size is {job.accelerators} accelerators, of the range {sizes}. {later}"


def _backoff(job: JobDetail, cause: StopCause | None) -> str:
    left = words.duration(math.ceil(job.backoff_s))
    if cause == "withdrawal":
        return f"Job {job.job} could not be started, and waits {left} more before the next try."
    what = "was requeued" if cause == "requeue" else "failed"
    return f"Job {job.job} {what}, and waits {left} more before it runs again."


def _queued(
    job: JobDetail, explanation: Waiting | Running | None, cluster: Circumstances
) -> Iterator[str]:
    if job.evicts:
        leaving = f"{'jobs' if job.evicts[1:] else 'job'} {words.listing(job.evicts)}"
        yield f"Job {job.job} waits for borrowers to be evicted: {leaving}."
    elif job.backoff_s:
        yield _backoff(job, cluster.last_end)
    elif isinstance(explanation, Waiting) and explanation.reason == "set aside":
        yield f"Job {job.job} is set aside for up to an hour, because {_SET_ASIDE}"
    elif job.borrow and isinstance(explanation, Waiting) and not job.awaits_reservation:
        yield f"Job {job.job} waits {_for_a_loan(job, explanation, cluster)}"
    elif not job.keeps or (isinstance(explanation, Waiting) and explanation.reason == "quota"):
        yield _waiting(job, explanation, cluster)
    yield from _kept(job)


def _kept(job: JobDetail) -> Iterator[str]:
    if job.keeps:
        yield f"Job {job.job} keeps {job.keeps.in_words}."
    if job.keeps and job.keeps.missing and job.state == "queued":
        yield "It takes the next server that comes free, or that of a smaller job that can save."


def _promise(explanation: Waiting | Running | None, now_s: float) -> Iterator[str]:
    if isinstance(explanation, Waiting) and explanation.choosy:
        yield (
            "It excludes most of the servers that it could have, so it goes after other jobs of "
            "its priority, and has no latest start."
        )
    if not (isinstance(explanation, Waiting) and explanation.first):
        return
    if explanation.latest_start_s is None:
        yield (
            "It is first in the queue, but it has no latest start, because it needs servers "
            "whose jobs have no time limit."
        )
    else:
        left = words.duration(explanation.latest_start_s - now_s)
        yield (
            f"It is first in the queue, and will start within {left} at the latest, unless "
            "servers fail or a job with a higher priority comes."
        )


def _estimate(subject: str, start_s: float | None, now_s: float) -> Iterator[str]:
    if start_s is not None:
        yield (
            f"{subject} may start in about {words.roughly(start_s - now_s)}. That is only an "
            "estimate, from how long jobs like those ahead of it have run, and later jobs may pass."
        )


def _out_of_service(
    explanation: Waiting | Running | None, servers: Mapping[ServerState, int]
) -> Iterator[str]:
    out = [f"{count:,} {state}" for state, count in servers.items() if count and state != "up"]
    if out and not servers.get("up"):
        yield f"No server can take a job: {words.listing(out)}. `hocket servers` says why."
    elif out and isinstance(explanation, Waiting) and explanation.reason == "slots":
        yield f"Some servers take no jobs: {words.listing(out)}. `hocket servers` says why."


def _dead_links(
    job: JobDetail, explanation: Waiting | Running | None, names: Sequence[str]
) -> Iterator[str]:
    lacks_a_place = isinstance(explanation, Waiting) and explanation.reason in ("slots", "fit")
    if names and lacks_a_place and job.servers > 1:
        down = words.listing(names, LINKS_NAMED)
        yield f"Its servers must all reach each other, and some links are down: {down}."


def _servers_in_view(job: JobDetail) -> Iterator[str]:
    if (segment := job.spec.segment) > 1:
        yield (
            f"It has segments of {segment} servers, each in one rack, so a rack's idle servers are "
            f"of use to it only {segment} at a time."
        )
    if job.room:
        yield f"Room is kept for it on {words.listing(job.room)}, once the jobs there have left."
    if job.avoids:
        servers = words.listing(job.avoids)
        yield f"For now it avoids {servers}, where it or other jobs have just failed or been slow."


def _warning(job: JobDetail) -> Iterator[str]:
    if job.warning:
        yield f"Warning: {job.warning}."


def _stops(job: JobDetail) -> Iterator[str]:
    for stop in job.stops[-STOPS_TOLD:]:
        told = "asked" if stop.outcome in ("declined", "lost") else "told"
        yield f"Stop {stop.number}: it was {told} to save, because {stop.reason}. {stop.cost}."
    if job.stops and job.stops[-1].output:
        yield f"Its last lines of output then were:\n{job.stops[-1].output}"
    if job.objection:
        yield f"It would decline a stop, so the planner leaves it where it is: {job.objection}."
    if job.failed_save and job.state not in FINISHED:
        yield (
            f"The planner stops no job of its recipe until one has saved, because job "
            f"{job.failed_save} did not. `hocket requeue {job.job}` has it try."
        )


def _waiting(job: JobDetail, explanation: Waiting | Running | None, cluster: Circumstances) -> str:
    age = words.duration(cluster.now_s - job.submitted_s)
    opening = f"Job {job.job} was submitted {age} ago, and waits"
    if not job.accelerators and isinstance(explanation, Waiting) and explanation.reason != "new":
        return f"{opening} {cpu_reasons.waiting(job, explanation)}"
    needs = words.count(least := job.fewest_accelerators, "accelerator")
    if name := job.awaits_reservation:
        verb = "begin" if name == job.reservation and cluster.has_its_reservation else "end"
        return f"{opening} for {name}, in the calendar, to {verb}."
    match explanation:
        case Waiting("slots"):
            free = cluster.free_accelerators
            how = (
                "on servers"
                if job.spec.exclude or explanation.too_small or explanation.closed
                else "in pieces"
            )
            spread = f", but {how} that it cannot use" if free >= least else ""
            where = "its pool" if cluster.has_pools else "the cluster"
            return f"{opening} for room. It needs {needs}, and {where} has {free:,} free{spread}."
        case Waiting("size"):
            return f"{opening} for more servers. It would fit now, but would probably end later."
        case Waiting("stops"):
            return f"{opening} for other jobs to save checkpoints and leave it their servers."
        case Waiting("behind", behind, first=is_first):
            how = (
                f"to make way for job {behind}, which may pass it for now"
                if is_first
                else f"behind job {behind}, which goes first"
            )
            return f"{opening} {how}. The free accelerators are kept for that job."
        case Waiting("share", behind):
            return (
                f"{opening} behind job {behind} and others, in the order of fair share. "
                "`hocket shares` shows who has had how much."
            )
        case Waiting("fit", _, loss, until_s):
            left_s = (until_s or 0) - cluster.now_s
            when = f"in {words.duration(left_s)}" if left_s >= 1 else "as it waits"
            return (
                f"{opening} for a better place. It would fit now, but there the cluster would "
                f"lose time worth an estimated {words.percent(loss or 0)} of the job's own. "
                f"It stops being choosy {when}."
            )
        case Waiting("quota") if least > cluster.quotas.get(job.tenant, math.inf):
            return (
                f"{opening} because it needs {needs}, and the tenant {job.tenant} may hold only "
                f"{cluster.quotas[job.tenant]:,}. It cannot start until an operator raises that."
            )
        case Waiting("quota") if cluster.unheard_server:
            return (
                f"{opening} because the tenant {job.tenant} has a quota, and may be using it on "
                f"{cluster.unheard_server}."
            )
        case Waiting("quota"):
            return (
                f"{opening} because {needs} more would put the tenant {job.tenant} over its "
                "quota, counting its jobs that go first. `hocket usage` shows the quota."
            )
        case _:
            return f"{opening} for {sets.awaited(job) or 'the planner to look at it'}."


def _for_a_loan(job: JobDetail, waiting: Waiting, cluster: Circumstances) -> str:
    needs = words.count(job.fewest_accelerators, "accelerator")
    if waiting.reason != "loan limit":
        free = f"Its pool has {cluster.free_accelerators:,} idle"
        return f"to borrow {needs}. {free}, and jobs that do not borrow go first."
    if cluster.unheard_server:
        return f"because its tenant may have borrowed all that it may on {cluster.unheard_server}."
    most = f"may borrow only {cluster.quotas.get(job.tenant, 0):,} at once"
    return f"because it needs {needs}, and the tenant {job.tenant} {most}. See `hocket usage`."


def _hung(job: JobDetail, quiet_s: float) -> str:
    sequel = (
        "It will be stopped, and run again if it has a restart left."
        if job.spec.restart_if_hung
        else "It keeps its servers until it goes on or is cancelled. "
        "A job that is submitted with --restart-if-hung would be restarted."
    )
    return (
        f"Job {job.job} is hung: it has made no loop for {words.duration(quiet_s)}, "
        f"which is far longer than any earlier pause of it. {sequel}"
    )


def _idle(job: JobDetail, now_s: float) -> Iterator[str]:
    unused = words.count(job.unused_accelerators, "accelerator")
    if job.array and job.unused_accelerators:
        yield f"Its elements leave {unused} unused. `hocket jobs --idle {job.job}` lists them."
    elif job.use and job.use.idle_since_s is not None:
        yield (
            f"Job {job.job} is idle: it has left {unused} unused for "
            f"{words.duration(now_s - job.use.idle_since_s)}. Hocket does not stop it for that, "
            "and it is charged for all that it holds."
        )


def _place(why: Why) -> str:
    job = why.job
    servers = words.listing([task.server_name for task in job.tasks])
    opening = f"Job {job.job} is {job.state} on {servers}"
    if not job.accelerators:
        return f"{opening}, with {cpu_reasons.amount(job)} and no accelerators."
    if len(job.tasks) == 1:
        return f"{opening}. It fits in one server, so it needs no spine link."
    if len(why.racks) == 1:
        return f"{opening}. These are all in rack {why.racks[0]}, so it needs no spine link."
    where, paths = f"racks {words.listing(why.racks)}", "spines"
    crossed = "the spines"
    if len(why.pods) == 1:
        where, crossed = f"{where} of pod {why.pods[0]}", "its spines, but not the core"
    elif why.pods:
        where = f"{where}, of pods {words.listing(why.pods)}"
        crossed, paths = "the spines and the core", "paths"
    pairs = words.count(len(job.plan.pins), "pair")
    pinned = f" Hocket chose the {paths} for {pairs} of its servers." if job.plan.pins else ""
    return f"{opening}. These are in {where}, so its bursts cross {crossed}.{_flows(job)}{pinned}"


def _flows(job: JobDetail) -> str:
    flows = f"{words.count(job.flows_per_pair, 'flow')} between two servers"
    if job.spec and job.spec.flow_factor:
        return f" Its own settings are assumed to give it {flows}."
    offer = f" Hocket gave it {flows}, to load the links evenly, and assumes that it opens them."
    return offer if job.flows_per_pair else ""


def _network(why: Why, cluster: Circumstances) -> Iterator[str]:
    if cluster.policy in ("best-fit", "first-fit"):
        yield f"It runs free, because the policy, {cluster.policy}, knows nothing of bursts."
    elif not why.explanation and any(task.state == "gone" for task in why.job.tasks):
        yield "Some of its tasks have ended, so Hocket no longer plans for its bursts."
    elif not isinstance(why.explanation, Running):
        yield "The planner did not answer in time, so ask again for whom it shares links with."
    elif why.explanation.set_aside:
        yield f"It runs free, and its traffic is ignored, because {_SET_ASIDE}"
    else:
        yield _knowledge(why.job, why.explanation)
        yield _company(why, why.explanation)
        yield _timing(why, why.explanation, cluster)


def _knowledge(job: JobDetail, expected: Running) -> str:
    """What the planner knows of a job, and how."""
    if expected.profile_source == "guess":
        loop = "Its loop, and how much it sends, are not known yet."
    else:
        length = f" of {words.ms(job.profile.iteration_ms)}" if job.profile else ""
        loop = f"It is planned for a loop{length}, {_SOURCES[expected.profile_source]}."
    if expected.traffic:
        traffic = f"Its traffic, {_SOURCES[expected.traffic_source]}: {expected.traffic}."
    else:
        traffic = "Who sends to whom is not known yet."
    spines = f"The spines that its flows take are {'' if expected.spines_known else 'not '}known."
    return f"{loop} {traffic} {spines}"


def _company(why: Why, expected: Running) -> str:
    if not why.shared_links:
        if why.overloaded_alone:
            where = words.listing(why.overloaded_alone, LINKS_NAMED)
            return f"It is estimated to overload {where} by itself."
        return "As far as is known, it competes with no other job for a link."
    links = [link.name for link in why.shared_links]
    jobs = sorted({job for link in why.shared_links for job in link.jobs}, key=id_order)
    where = words.listing(links) if len(links) <= LINKS_NAMED else words.count(len(links), "link")
    is_known = expected.spines_known and expected.traffic_source != "guess"
    shares = "shares" if is_known else "may share"
    return f"It {shares} {where} with job{'s' * (len(jobs) > 1)} {words.listing(jobs, most=12)}."


def _timing(why: Why, expected: Running, cluster: Circumstances) -> str:
    job = why.job
    sentences = [_taking_turns(why, expected) if job.plan.turns else _running_free(why, cluster)]
    if expected.profile_source == "guess":  # for all that is known, it sends nothing
        return sentences[0]
    if job.plan.turns and (seen := job.measured) and seen.free_loops == seen.loops:
        sentences.append(
            "But its latest loops ran free: its gate takes turns only while they are seen to pay."
        )
    if why.measured_loss is not None:  # which is told instead of the estimates
        return " ".join(sentences)
    if not job.plan.turns and expected.planned_loss > TOO_SMALL_TO_TELL:
        sentences.append(f"Collisions cost it an estimated {words.percent(expected.planned_loss)}.")
    if expected.own_loss > TOO_SMALL_TO_TELL:
        cost = words.percent(expected.own_loss)
        sentences.append(
            f"If the guess at its flows is right, even alone they cost it an estimated {cost}."
            if expected.traffic_source == "guess"
            else f"Even alone, the limits of its links cost it an estimated {cost}."
        )
    return " ".join(sentences)


def _taking_turns(why: Why, expected: Running) -> str:
    job = why.job
    assert job.plan.turns
    text = f"It takes turns: one burst every {words.ms(job.plan.turns.period_ms)}"
    text += f", where its own loop is {words.ms(job.profile.iteration_ms)}." if job.profile else "."
    if job.profile and not job.profile.gated:
        text += " It has no gate and is never held, but it falls in behind its timed neighbours."
    saved = expected.free_loss - expected.planned_loss
    balance = (
        f"timing saves it {words.percent(saved)}"
        if saved >= 0
        else f"it gives up {words.percent(-saved)} for its neighbours to gain more"
    )
    if why.measured_loss is None:
        text += f" That costs it an estimated {words.percent(expected.planned_loss)} of its time."
    return (
        f"{text} The planner estimates that running free would cost it "
        f"{words.percent(expected.free_loss)} in collisions, and that {balance}."
    )


def _running_free(why: Why, cluster: Circumstances) -> str:
    if not why.shared_links:
        cause = "it has nobody to take turns with"
    elif not cluster.timing:
        cause = "timing is switched off for the whole cluster"
    elif not why.job.timing:
        cause = "timing is switched off for this job"
    elif cluster.policy == "hocket-untimed":
        cause = f"the scheduler's policy, {cluster.policy}, times nobody"
    elif not why.job.profile:
        cause = "its loop is not known yet, from its gate or from its traffic"
    elif isinstance(why.explanation, Running) and not why.explanation.neighbours:
        cause = "the planner has not seen it meet them on a link"
        cause += ", or they are of another pool" * cluster.has_pools
    else:
        cause = "the planner has found no turns with these neighbours that it expects to pay"
    return f"It runs free, because {cause}."


def _awaited(job: JobDetail) -> str:
    if silent := [task.server_name for task in job.tasks if task.silent]:
        return (
            f"Nothing is heard from {words.listing(silent)}. The job's slots there stay reserved "
            "until the agent is back, or `hocket fence` says that the server is off."
        )
    done = "running" if job.state == "starting" else "gone"
    servers = words.listing([task.server_name for task in job.tasks if task.state != done])
    return f"It waits for word from {servers} that its processes are {done}."
