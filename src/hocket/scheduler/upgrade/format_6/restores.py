"""Format 6's rules for what follows a restore."""

from hocket.scheduler.core import restore
from hocket.scheduler.core.attempts import forgotten_jobs, lifecycle
from hocket.scheduler.core.state.replaceable import Rules
from hocket.scheduler.core.state.state import State

RULES: Rules = {
    restore.table_to_compare: lambda state, server: "",
    State.awaits_a_server: lambda state: bool(state.unheard or state.ledger.unlisted),
    forgotten_jobs.note_losses: lambda state, number, tasks: None,
    lifecycle.would_be_held: lambda state, job: False,
}
