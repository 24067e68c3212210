"""What a restore does to the state, given that the cluster ran on after the backup was taken.

The epoch, job numbers and plan versions jump to the time of the restore, which is beyond anything
that they reached since the backup. Agents must register again, which shows what became of the
placed jobs. No job starts again until an operator releases it, and no key dated before the restore
makes a new job. Every element of an array gets a record, since each may have run or not.

The same backup may be restored again, which forgets those releases too. So a released job's
attempts are numbered from the time of the restore, and each agent that registers says which of them
it has begun.
"""

from msgspec.structs import replace

from hocket.model.arrays import id_order
from hocket.scheduler.core import standby
from hocket.scheduler.core.arrays import make_all
from hocket.scheduler.core.commands import Restored
from hocket.scheduler.core.holds import hold
from hocket.scheduler.core.presence import disowned
from hocket.scheduler.core.state import State


def begin_again(state: State, command: Restored) -> None:
    ledger = state.ledger
    beyond = max(1000 * command.at_s, ledger.next_job)
    ledger.next_job = ledger.first_version = beyond
    ledger.restored_s = command.at_s
    state.changes.notes.append("The store was restored, so every agent must register again.")
    for number, server in enumerate(state.servers):
        silent = replace(disowned(state, server), silent_since_s=ledger.uptime_s)
        state.put_server(number, replace(silent, restored=True))
    for array in list(state.arrays):
        make_all(state, state.jobs[array])
    for job_id in sorted([*state.by_state["held"], *state.by_state["queued"]], key=id_order):
        job = state.jobs[job_id]
        if "restore" not in job.holds:
            hold(state, job, "restore")
    for job in list(state.placed()):
        standby.end(state, job)
        state.put_job(replace(job, restored=True, version=beyond))
