"""Regular expressions that are compiled when they are first used.

A command imports about a hundred and uses a few, and compiling them all took a fifth of its time.
"""

import re
from typing import cast


class _Later:
    def __init__(self, text: str, flags: int) -> None:
        self._source = text, flags

    def __getattr__(self, name: str) -> object:
        setattr(self, name, found := getattr(re.compile(*self._source), name))
        return found


def lazy(text: str, flags: int = 0) -> re.Pattern[str]:
    """Use its methods: the functions of `re` do not take it."""
    return cast(re.Pattern[str], _Later(text, flags))
