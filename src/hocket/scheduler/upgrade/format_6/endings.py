"""Format 6's rules for how attempts end."""

from hocket.scheduler.core.attempts import validator
from hocket.scheduler.core.state.replaceable import Rules

RULES: Rules = {validator.needs_a_loan: lambda state, job: True}
