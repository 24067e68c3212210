"""The state machine: an entry of the log goes in, and what it changed comes out."""

import heapq
from collections.abc import Callable
from typing import Any

from hocket.model.api import Done
from hocket.scheduler.core import backlog, bars
from hocket.scheduler.core.attempts import (
    backoff,
    bad_links,
    bad_servers,
    hangs,
    lifecycle,
    measuring,
    resources,
    save_advice,
    sets,
    sick_servers,
    standby,
    stop_proposals,
    taps,
    validator,
)
from hocket.scheduler.core.calendar import changes as calendar_changes
from hocket.scheduler.core.calendar import mending, upkeep
from hocket.scheduler.core.jobs import (
    admission,
    agenda,
    forgotten_keys,
    history,
    job_control,
    readings,
    revocations,
    updates,
)
from hocket.scheduler.core.recovery import (
    adoption,
    cancelling,
    releases,
    reports,
    restoring,
    unopened_tickets,
)
from hocket.scheduler.core.servers import (
    cluster_pieces,
    downtime,
    in_bulk,
    layout,
    operations,
    power_orders,
    presence,
    replaced_machines,
)
from hocket.scheduler.core.state import audit, chores, commands, pools
from hocket.scheduler.core.state.commands import Command, Entry, Refused, Result
from hocket.scheduler.core.state.state import Changes, State

DATE_SLACK_S = 1.0  # so that a date that was promised does not waver from one entry to the next
ANSWERS_KEPT = 10_000  # for each role


def earlier_answer(state: State, role: str, by: str, call: bytes | None) -> Done | None:
    """If a try of this request has taken effect. See `commands.Once`."""
    for owner in f"{role} {by}".rstrip(), role:
        if call and call in (known := state.ledger.answers.get(owner, {})):
            return Done(f"An earlier try did this: {known[call]}")
    return None


def _once(state: State, once: commands.Once) -> Result:
    if earlier := earlier_answer(state, once.role, once.by, once.call):
        return earlier
    owner = f"{once.role} {once.by}".rstrip()
    answers = state.ledger.answers.get(owner, {})
    result = HANDLERS[type(once.command)](state, once.command)
    answer = result.message if isinstance(result, Done) else ""
    if once.request:
        audit.add(state, once.by, once.request, answer)
    if once.call and (isinstance(result, Done) or once.request):
        state.ledger.answers[owner] = answers
        answers[once.call] = answer
        _forget_an_answer(state.ledger.answers, once.role)
    return result


def _forget_an_answer(answers: dict[str, dict[bytes, str]], role: str) -> None:
    """If the role has too many, the oldest of the person who has most."""
    counts = {owner: len(own) for owner, own in answers.items() if owner.startswith(role)}
    if sum(counts.values()) > ANSWERS_KEPT:
        own = answers[most := max(counts, key=counts.__getitem__)]
        del own[next(iter(own))]
        if not own:
            del answers[most]


HANDLERS: dict[type[Command], Callable[[State, Any], Result]] = {
    commands.Submit: admission.submit,
    commands.Stored: history.drop_stored,
    commands.Announced: history.note_announced,
    commands.GiveUpHistory: history.give_up,
    commands.RegainHistory: history.regain,
    commands.Recounted: history.recount,
    commands.Decided: validator.carry_out,
    commands.Cancel: cancelling.cancel,
    commands.PutOnHold: job_control.hold,
    commands.Release: releases.release,
    commands.Update: updates.update,
    commands.Requeue: lifecycle.requeue,
    commands.RestartHung: hangs.restart,
    commands.LeaveSickServer: sick_servers.leave_sick,
    commands.LeaveSlowServer: sick_servers.leave_slow,
    commands.LinkFound: bad_links.note_found,
    commands.LeaveLinks: bad_links.leave,
    commands.HashAgain: bad_links.hash_again,
    commands.AbortGang: standby.abort_gang,
    commands.CallOffStop: stop_proposals.call_off_overdue,
    commands.PartialRelease: lifecycle.release_partly,
    commands.Reported: reports.report,
    commands.Attached: in_bulk.attach,
    commands.Progressed: in_bulk.note_progress,
    commands.Detached: presence.detach,
    commands.RollCalled: downtime.note_roll_called,
    commands.Unintelligible: presence.note_sign_of_life,
    commands.Fence: presence.fence,
    commands.FenceAll: presence.fence_all,
    commands.OrderPowerOff: power_orders.open_order,
    commands.OrderRackOff: power_orders.open_rack_order,
    commands.ClosePowerOrder: power_orders.close_order,
    commands.AbandonPowerOrder: power_orders.abandon_order,
    commands.PowerOffFailed: power_orders.note_failure,
    commands.Restored: restoring.begin_again,
    commands.Unlisted: restoring.note_unlisted,
    commands.TrustKeys: forgotten_keys.trust,
    commands.TrustMachines: replaced_machines.trust,
    commands.KeptRevocations: replaced_machines.note_witness,
    commands.KeysAtHand: unopened_tickets.note_keys,
    commands.Bootstrap: operations.bootstrap,
    commands.ClusterPiece: cluster_pieces.add,
    commands.Drain: operations.drain,
    commands.MoveJobs: operations.move_jobs,
    commands.AddServer: operations.add_server,
    commands.RemoveServer: operations.remove_server,
    commands.SetPool: pools.set_pool,
    commands.SetPods: layout.set_pods,
    commands.SetLink: operations.set_link,
    commands.SetQuota: operations.set_quota,
    commands.SetBorrowLimit: operations.set_borrow_limit,
    commands.SetLoanQos: operations.set_loan_qos,
    commands.SetPriorityLimit: operations.set_priority_limit,
    commands.SetMembers: operations.set_members,
    commands.SwitchTiming: updates.switch_timing,
    commands.SetStops: operations.set_stops,
    commands.SwitchTap: taps.switch,
    commands.RecordTapTrial: taps.record_trial,
    commands.SetMaxFlows: operations.set_max_flows,
    commands.SetMaxDelay: operations.set_max_delay,
    commands.SetFairShare: operations.set_fair_share,
    commands.SetShares: operations.set_shares,
    commands.Reserve: calendar_changes.reserve,
    commands.ChangeReservation: calendar_changes.change,
    commands.Unreserve: calendar_changes.unreserve,
    commands.MendReservation: mending.mend,
    commands.MakeWay: upkeep.make_way,
    commands.Revoke: revocations.revoke,
    commands.HandOver: operations.hand_over,
    commands.Note: audit.note,
    commands.Once: _once,
}


def _ring_alarms(state: State) -> None:
    if not (state.alarms and state.alarms[0][0] <= state.ledger.uptime_s):
        return
    barred, put_off = chores.Barred(state, "an alarm"), []
    while state.alarms and state.alarms[0][0] <= state.ledger.uptime_s:
        due_s, job_id = alarm = heapq.heappop(state.alarms)
        while (job := state.jobs.get(job_id)) and job.alarm_s == due_s:  # it may have two
            if barred.has(job.user, subject := f"job {job_id}"):
                put_off.append(alarm)
                break
            chores.begin(state, "an alarm", job.user, subject)
            if job.claim:
                validator.settle_claim(state, job)
            else:
                (stop_proposals.end_pause if job.is_placed else backoff.expire)(state, job)
    for alarm in put_off:
        heapq.heappush(state.alarms, alarm)


def apply(state: State, entry: Entry) -> Changes:
    ledger = state.ledger
    changes = state.changes = Changes()
    is_election = entry.epoch != ledger.epoch
    _count_time(state, entry, is_election)
    if entry.void:  # it does no more, since it cannot be voided itself
        ledger.at_s = entry.at_s
        bars.note(state, entry.void)
        return changes
    _do_chores(state, entry, is_election)
    changes.unasked = changes.records
    for proposal in entry.proposals:
        changes.suspects = (proposal,)
        try:
            bars.check(state, proposal.command)
            result = HANDLERS[type(proposal.command)](state, measuring.aged(proposal))
        except Refused as refusal:
            result = refusal.problem
        if changes.heard or changes.doubted:
            adoption.advance(state)
        if isinstance(result, Done):
            changes.notes.append(result.message)
        changes.results[proposal.ticket] = result
        if ledger.agenda or changes.claimed or changes.parts:
            _follow_up(state)
    changes.suspects = entry.proposals
    chores.suspect_all(state)
    if resources.note_growth(state):
        _follow_up(state)
    ledger.recovery.quotas_in_doubt = (
        state.quotas_in_doubt
    )  # a server that is added later runs nothing
    resources.judge_sizes(state)
    changes.suspects = ()
    if chores.may_do(state, "the history's upkeep"):
        history.expire(state)
        readings.prepare(state)
    changes.suspects, changes.suspect_chores = entry.proposals, []
    return changes


def _count_time(state: State, entry: Entry, is_election: bool) -> None:
    ledger, changes = state.ledger, state.changes
    resources.note_former_sizes(state)
    measuring.note_entry(state, entry)
    downtime.note_entry(state, entry)
    if is_election:
        ledger.epoch, ledger.leader, ledger.successor = entry.epoch, entry.leader, None
        ledger.generation += 1
        changes.resized.update(pool.name for pool in ledger.cluster.pools if state.servers)
    save_advice.count_time(state, entry.uptime_s)
    ledger.position, ledger.uptime_s = entry.position, entry.uptime_s


def _do_chores(state: State, entry: Entry, is_election: bool) -> None:
    ledger = state.ledger
    if has_clock_moved := abs(ledger.date_s - entry.at_s) > DATE_SLACK_S:
        if chores.may_do(state, "the count of usage"):
            history.read_before_a_gap(state, entry.at_s)
        ledger.origin_s = entry.at_s - entry.uptime_s
    ledger.at_s = entry.at_s
    if chores.may_do(state, "the calendar's upkeep"):
        upkeep.advance(state, has_clock_moved, entry)
    if chores.may_do(state, "the count of usage"):
        ledger.fair_share.count(ledger.uptime_s)
        history.read_usage(state)
    if chores.may_do(state, "an alarm"):
        _ring_alarms(state)
    if chores.may_do(state, "the end of a pause"):
        bad_servers.try_again(state)
        bad_links.try_again(state)
    backlog.work(state, is_election)
    _follow_up(state)


def _follow_up(state: State) -> None:
    """A claim that is met starts a job, which may put its array on the agenda."""
    agenda.work(state)
    while state.changes.claimed or state.changes.parts:
        chores.suspect_all(state)
        validator.settle_claims(state)
        sets.settle(state)
        agenda.work(state)
