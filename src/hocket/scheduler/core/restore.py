"""Making a backup safe to run from, given that the cluster went on after it was taken.

Every counter jumps to the time in milliseconds, which is beyond anything that it reached since.
Agents must register again, which shows what became of the placed jobs. No job starts again
without an operator's word, and no dated key from before the restore makes a new job.
"""

from msgspec.structs import replace

from hocket.scheduler.core.lifecycle import hold
from hocket.scheduler.core.presence import disowned
from hocket.scheduler.core.state import State


def make_restorable(state: State, now_s: float) -> None:
    ledger = state.ledger
    beyond = max(int(now_s * 1000), ledger.position + 1)
    ledger.epoch = ledger.position = ledger.next_job = ledger.first_version = beyond
    ledger.leader = ledger.successor = None
    ledger.at_s = ledger.restored_s = now_s
    for number, server in enumerate(state.servers):
        state.put_server(number, replace(disowned(state, server), spare_strays=True))
    for job in list(state.by_state["queued"].values()):
        hold(state, job)
    for job in list(state.placed()):
        state.put_job(replace(job, restored=True, version=beyond))
