"""Format 6's rules for admitting, holding and releasing jobs."""

from hocket.scheduler.core.state.replaceable import Rules

RULES: Rules = {}
