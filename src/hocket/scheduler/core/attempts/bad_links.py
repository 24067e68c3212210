"""Links that were found to be bad, and how jobs get off those and off the ones that were reported.

A cable that goes bad under a running job is added to its `detours` at once on a pinned fabric. On
any other, the job must be moved to get new connections.

An idle link shows no sign of being slow. So a finding lapses, and lasts longer each time in a row.
"""

from msgspec.structs import replace

from hocket.model import words
from hocket.model.detours import cable_name, cable_of, links_of
from hocket.model.topology import Link
from hocket.scheduler.core.attempts import bad_servers, detours, moves, stale_plans
from hocket.scheduler.core.state.commands import HashAgain, LeaveLinks, LinkFound
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.links import Finding
from hocket.scheduler.core.state.plans import put_plan
from hocket.scheduler.core.state.state import State

FIRST_PAUSE_S = 600.0
REMEMBERED_S = 86_400.0  # after it has lapsed
MOST_FOUND = 128  # on the site. Beyond that, as beyond half of a rack's, the probes are in doubt


def is_news(state: State, command: LinkFound) -> bool:
    """Whether the command would change anything."""
    ledger, cable = state.ledger, command.cable
    if not (links := links_of(ledger.cluster.topology, cable)):
        return False
    if all(ledger.link_gbps.get(link) == 0 for link in links):
        return False
    found = [each for each in ledger.findings if each.holds]
    if known := next((each for each in found if each.cable == cable), None):
        has_worsened = command.lost > known.lost + 0.5 or (command.lost and not known.lost)
        return bool(has_worsened) or known.until_s < ledger.uptime_s + FIRST_PAUSE_S / 2
    avoided = detours.bad_cables(state).above.get((cable.lower, cable.is_core), ())
    beside = {*avoided, *(f.cable for f in found if f.cable._replace(upper=cable.upper) == cable)}
    cables = ledger.cluster.cores if cable.is_core else ledger.cluster.spines
    return len(found) < MOST_FOUND and len(beside - {cable}) < cables // 2


def note_found(state: State, command: LinkFound) -> None:
    if not is_news(state, command):
        return
    ledger, cable = state.ledger, command.cable
    known = next((each for each in ledger.findings if each.cable == cable), None)
    times = known.times + (not known.holds) if known else 0
    pause_s = bad_servers.growing_pause_s(FIRST_PAUSE_S, times)
    finding = Finding(cable, command.gbps, command.lost, ledger.uptime_s + pause_s, times)
    others = sorted((each for each in ledger.findings if each is not known), key=lambda f: f.holds)
    ledger.findings = (*others, finding)[-2 * MOST_FOUND :]
    state.changes.notes.append(f"The link {cable_name(cable)} {finding.fault}.")
    _outdate_plans(state, cable)


def forget(state: State, link: int) -> None:
    """An operator's word on a link replaces what was found."""
    cable, before = cable_of(state.ledger.cluster.topology.link(link)), state.ledger.findings
    state.ledger.findings = tuple(each for each in before if each.cable != cable)
    if len(state.ledger.findings) < len(before):
        _outdate_plans(state, cable)


def try_again(state: State) -> None:
    ledger = state.ledger
    for due in [each for each in ledger.findings if each.until_s <= ledger.uptime_s]:
        ledger.findings = tuple(each for each in ledger.findings if each is not due)
        if due.holds:
            ledger.findings += (replace(due, holds=False, until_s=due.until_s + REMEMBERED_S),)
            state.changes.notes.append(f"The link {cable_name(due.cable)} is tried again.")
            _outdate_plans(state, due.cable)


def _outdate_plans(state: State, cable: Link) -> None:
    for link in links_of(state.ledger.cluster.topology, cable):
        stale_plans.note(state, link)


def leave(state: State, command: LeaveLinks) -> None:
    job = state.jobs.get(command.job)
    if not (job and job.is_placed and job.attempt == command.attempt):
        return
    now = detours.of(state, job.latest.peers)
    if state.ledger.cluster.routing == "pinned":
        if now != job.latest.detours:
            event = f"is steered off {_names(now)}" if now else "may use all its links again"
            job = state.put_job(job.with_attempt(detours=now), event)
            put_plan(state, job, job.plan)  # agents set their routes only for a new version
    elif (new := tuple(filter(now.__contains__, command.cables))) and not obstacle(state, job, new):
        reason = f"its flows cross a bad link, {_names(new)}"
        moves.move(state, job, reason, returns=can_steer_anew(state))


def obstacle(state: State, job: Job, cables: tuple[Link, ...]) -> str:
    """Why a job is not moved off these cables. Empty if it may be."""
    if set(cables) <= set(job.latest.detours):
        return "it was placed when that was known, so a move would not help"
    if why := moves.obstacle(state, job):
        return why
    if can_steer_anew(state):
        return ""
    lowers = {(cable.lower, cable.is_core) for cable in cables}
    below = [p.server for p in job.latest.peers if lowers & {(p.rack, False), (p.pod, True)}]
    has_a_place = moves.has_a_place(state, job, below, at_once=True)
    return "" if has_a_place else "flows cannot be steered here, and too few servers are idle"


def can_steer_anew(state: State) -> bool:
    """Whether a job gets off a link by starting again on the same servers."""
    cluster = state.ledger.cluster
    return cluster.routing == "probed" and cluster.flows_seen and cluster.spines > 1


def can_only_hash_again(state: State) -> bool:
    """Whether nothing probes the links, but new connections may take others."""
    cluster = state.ledger.cluster
    return not (cluster.flows_seen or cluster.paths_known or cluster.routing == "pinned")


def hash_again(state: State, command: HashAgain) -> None:
    job = state.by_state["running"].get(command.job)
    if job and job.attempt == command.attempt and not moves.obstacle(state, job):
        longer = f"its bursts take {command.times_longer} times as long as they did"
        moves.move(state, job, f"{longer}, and new connections may miss a bad link", returns=True)


def _names(cables: tuple[Link, ...]) -> str:
    return words.listing([cable_name(cable) for cable in cables])
