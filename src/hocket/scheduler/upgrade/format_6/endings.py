"""Format 6's rules for how attempts end."""

from hocket.scheduler.core.state.replaceable import Rules

RULES: Rules = {}
