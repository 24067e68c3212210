"""Format 6's rules for how a stop is judged."""

from hocket.scheduler.core.attempts import checkpoints
from hocket.scheduler.core.state.replaceable import Rules

RULES: Rules = {checkpoints.held_up_by: lambda state, job, tasks: None}
