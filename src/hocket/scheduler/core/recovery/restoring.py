"""What a restore does to the state, given that the cluster ran on after the backup was taken.

The epoch, job numbers and plan versions jump to the time of the restore, which is beyond anything
that they reached since the backup. Agents must register again, and their `reports` show what
became of the jobs. No job starts again until an operator releases it, and `forgotten_keys` sees to
those that are submitted again. That goes for every element of an array, since any may have run.

The backup may also lack servers and power orders. An agent that calls from such a server counts as
a server that has not reported. And each server gets a power order that no replica works on, which
the leader closes once any power command has had its time.

The same backup may be restored again, which forgets those releases too. So a released job's
attempts are numbered from the time of the restore, and each agent that registers says which of them
it has begun.
"""

from msgspec.structs import replace

from hocket.model.arrays import id_order
from hocket.scheduler.core.attempts import billing, departures
from hocket.scheduler.core.attempts.holds import hold
from hocket.scheduler.core.attempts.orders import without_proposal
from hocket.scheduler.core.jobs.arrays import hold_for_restore
from hocket.scheduler.core.jobs.history import note_fork
from hocket.scheduler.core.servers import replaced_machines
from hocket.scheduler.core.servers.presence import disowned
from hocket.scheduler.core.state import audit
from hocket.scheduler.core.state.commands import Restored, Unlisted
from hocket.scheduler.core.state.recovery import Gap
from hocket.scheduler.core.state.server import FORGOTTEN_REPLICA, PowerOrder
from hocket.scheduler.core.state.state import State

FORGOTTEN_CALL_S = 3600.0  # an unknown agent that first calls later is taken for a new server's


def begin_again(state: State, command: Restored) -> None:
    departures.book(state, list(state.ledger.departures))
    replaced_machines.doubt(state)
    note_fork(state)
    audit.add(state, "", "", "The store was restored. The changes since its backup are forgotten.")
    ledger, recovery = state.ledger, state.ledger.recovery
    beyond = max(1000 * command.at_s, ledger.next_job)
    gap = Gap((command.epoch, ledger.position, "", 0), ledger.next_job)
    recovery.skipped += ((ledger.next_job, beyond),)
    ledger.next_job = ledger.first_version = beyond
    if not state.quotas_in_doubt:  # or the backup itself had servers to hear from
        recovery.gap, recovery.first_added = gap, len(state.servers)
    recovery.at_s, recovery.uptime_s = command.at_s, ledger.uptime_s
    recovery.quotas_in_doubt = recovery.keys_in_doubt = True
    forgotten = (PowerOrder(FORGOTTEN_REPLICA, ledger.position),) * command.switches_off
    state.changes.notes.append("The store was restored, so every agent must register again.")
    for number, server in enumerate(state.servers):
        silent = disowned(state, server)
        if server.replica is not None or not server.tasks:  # or they would pay for its silence
            silent = replace(silent, silent_since_s=ledger.uptime_s)
        silent = replace(silent, backup_table=server.launch_table or server.backup_table)
        orders = server.power_orders + forgotten
        untold = server.unopened.gap if server.unopened else server.gap or gap
        silent = replace(silent, gap=Gap(untold.since, untold.first_job), unopened=None)
        billing.note_presence(state, server, silent)
        state.put_server(number, replace(silent, power_orders=orders))
    for array in sorted(state.arrays):
        hold_for_restore(state, state.jobs[array])
    for job_id in sorted([*state.by_state["held"], *state.by_state["queued"]], key=id_order):
        job = state.jobs[job_id]
        if "restore" not in job.holds:
            hold(state, job, "restore")
        elif job.may_repeat:
            state.put_job(replace(job, restored=True))
    for job in sorted(state.placed(), key=lambda job: job.id):  # alike on every replica
        if job.starts_with and job.latest.standby:  # another part may be held, and never begin
            job = job.with_attempt(too_late=True)
        job = without_proposal(state, job).with_attempt(standby=False)
        state.put_job(replace(job, restored=True, version=beyond))


def note_unlisted(state: State, command: Unlisted) -> None:
    is_soon = state.ledger.uptime_s < state.ledger.recovery.uptime_s + FORGOTTEN_CALL_S
    new = [n for n in command.servers if not replaced_machines.was_removed(state, n)]
    state.ledger.recovery.quotas_in_doubt |= is_soon and bool(new)
    called = {*state.ledger.recovery.unlisted, *new}
    state.ledger.recovery.unlisted = tuple(
        number for number in sorted(called) if number >= len(state.servers)
    )
