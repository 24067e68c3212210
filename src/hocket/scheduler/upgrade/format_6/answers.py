"""Format 6's rules for the sizes and the counts of jobs."""

from hocket.scheduler.core.attempts import resources
from hocket.scheduler.core.jobs import history
from hocket.scheduler.core.state.replaceable import Rules

RULES: Rules = {
    resources.counted_sizes: lambda state, pool: state.counters.of_pool[pool.name].by_size,
    resources.with_server_size: lambda state, job: job,
    history.dropped_elements: lambda state, job: 0,
}
