"""Format 6's rules for what follows a restore."""

from hocket.scheduler.core import restore
from hocket.scheduler.core.attempts import forgotten_jobs, lifecycle
from hocket.scheduler.core.jobs import job_control, updates
from hocket.scheduler.core.state.replaceable import Rules
from hocket.scheduler.core.state.state import State

RULES: Rules = {
    job_control.begun_since_the_backup: lambda state, job, states: (),
    job_control.running_though_held: lambda state, job: [],
    forgotten_jobs.may_run_again_unheard: lambda state, job: False,
    updates.caveat_of_a_restore: lambda state, job: "",
    forgotten_jobs.charge: lambda state, passed_s: None,
    restore.table_to_compare: lambda state, server: "",
    State.awaits_a_server: lambda state: bool(state.unheard or state.ledger.unlisted),
    forgotten_jobs.note_losses: lambda state, number, tasks: None,
    lifecycle.would_be_held: lambda state, job: False,
}
