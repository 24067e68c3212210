"""Format 6's rules for what is recorded of jobs: sizes, counts, costs, dates and events."""

from hocket.scheduler.core.attempts import lifecycle, resources, rooms, transitions
from hocket.scheduler.core.jobs import arrays, history, job_control
from hocket.scheduler.core.servers import operations
from hocket.scheduler.core.state.replaceable import Rules

RULES: Rules = {
    operations.keep_tenant: lambda state, tenant: None,
    job_control.check_membership: lambda state, job: None,
    operations.is_leaving: lambda state, job: job.is_ending,
    resources.counted_sizes: lambda state, pool: state.counters.of_pool[pool.name].by_size,
    resources.with_server_size: lambda state, job: job,
    resources.note_former_sizes: lambda state: None,
    lifecycle.stop_billing_cores: lambda state, job: job,
    transitions.stop_date_s: lambda state: 0.0,
    arrays.terms_to_keep: lambda state, array: None,
    rooms.giving_way: lambda state, job: None,
    history.is_first_of_all: lambda state: False,
    history.uncounted: lambda state: None,
    history.dropped_elements: lambda state, job: 0,
}
