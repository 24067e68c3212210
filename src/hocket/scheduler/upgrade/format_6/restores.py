"""Quotas and ports took a restore for settled while a replaced machine was still awaited."""

from hocket.scheduler.core.state.replaceable import Rules
from hocket.scheduler.core.state.state import State

RULES: Rules = {State.awaits_a_server: lambda state: bool(state.unheard or state.ledger.unlisted)}
