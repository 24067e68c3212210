"""Format 6's rules for switching servers off."""

from hocket.scheduler.core.state.replaceable import Rules

RULES: Rules = {}
