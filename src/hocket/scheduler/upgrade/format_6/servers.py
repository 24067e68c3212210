"""Format 6's rules for what servers report."""

from hocket.scheduler.core.state.replaceable import Rules

RULES: Rules = {}
