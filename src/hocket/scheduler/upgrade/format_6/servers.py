"""Format 6's rules for switching servers off, and for what their troubles cost a job."""

from hocket.scheduler.core.attempts import crowding, false_starts, resources
from hocket.scheduler.core.servers import power_orders, presence, survey
from hocket.scheduler.core.state.replaceable import Rules
from hocket.scheduler.upgrade import sentences

RULES: Rules = {
    presence.check_of: lambda state, status: sentences.check_in(status.problem),
    crowding.excuses: lambda state, job: False,
    false_starts.is_excused: lambda state, job: False,
    power_orders.has_failed: lambda state, server: bool(server.power_failure),
    resources.lacks_a_runtime: lambda state, placement: False,
    survey.has_ended_elsewhere: lambda state, job: False,
}
