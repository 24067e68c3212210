"""Lets an entry of the log bring its own version of a rule.

Users and agents have acted on what an entry did, so it must do the same whenever it is replayed.
`scheduler.upgrade` therefore gives the entries of an earlier release the rules that have changed
since. Nothing in `core` knows which those are.
"""

import functools
from collections.abc import Callable, Mapping
from typing import Any, TypeVar, cast

Rule = TypeVar("Rule", bound=Callable[..., Any])
Rules = Mapping[Callable[..., Any], Callable[..., Any]]  # by the function that each replaces


def replaceable(rule: Rule) -> Rule:
    """For a function whose first argument is the state."""

    @functools.wraps(rule)
    def call(state: Any, *arguments: Any, **named: Any) -> Any:
        return state.changes.rules.get(call, rule)(state, *arguments, **named)

    return cast(Rule, call)


def unreplaced(rule: Rule) -> Rule:
    return cast(Rule, vars(rule)["__wrapped__"])
