"""Which servers are too small for a job, even if it had all their slots.

A job is admitted only if every server of its pool could hold it, so there are none until one comes
back with less. For that job such a server is like one that is drained. So is one without a
container runtime, for a job that needs one.
"""

from bisect import bisect_left
from functools import cached_property

from hocket.model.job import Request
from hocket.model.planning import ServerView
from hocket.model.pool import Pool
from hocket.model.resources import ServerSize


class Sizes:
    def __init__(self, pool: Pool, servers: int) -> None:
        self._declared = ServerSize.of(pool)
        self._sizes = [self._declared] * servers
        self._without_runtime = set(range(servers))
        # By how many sizes fall short, and whether it needs a runtime.
        self._too_small: dict[tuple[int, int, bool], frozenset[int]] = {}

    def grow(self, servers: int) -> None:
        self._without_runtime.update(range(len(self._sizes), servers))
        self._sizes += [self._declared] * (servers - len(self._sizes))
        self._forget_answers()

    def note(self, view: ServerView) -> bool:
        """Returns whether that is news."""
        size, lacking = self._declared.capped(view.cores, view.memory_gib), self._without_runtime
        changed = [
            n for n in view.servers if self._sizes[n] != size or (n in lacking) == view.has_runtime
        ]
        for server in changed:
            self._sizes[server] = size
            (lacking.discard if view.has_runtime else lacking.add)(server)
        if changed:
            self._forget_answers()
        return bool(changed)

    def _forget_answers(self) -> None:
        self._too_small.clear()
        vars(self).pop("_in_order", None)

    def too_small_for(self, request: Request) -> frozenset[int]:
        """Jobs that get the same answer share it, since it may be long."""
        by_cores, by_memory = self._in_order
        short = (
            bisect_left(by_cores, True, key=lambda size: size.holds(request.cores, 0.0)),
            bisect_left(by_memory, True, key=lambda size: size.holds(0, request.memory_gib)),
            request.needs_runtime,
        )
        if short not in self._too_small:
            small = {*by_cores[: short[0]], *by_memory[: short[1]]}
            servers = frozenset(n for n, size in enumerate(self._sizes) if size in small)
            lacking = self._without_runtime if request.needs_runtime else ()
            self._too_small[short] = servers.union(lacking)
        return self._too_small[short]

    @cached_property
    def _in_order(self) -> tuple[list[ServerSize], list[ServerSize]]:
        """The different sizes, in order of their cores and of their memory, where that is known."""
        sizes = set(self._sizes)
        return (
            sorted((size for size in sizes if size.cores), key=lambda size: size.cores),
            sorted((size for size in sizes if size.memory_gib), key=lambda size: size.memory_gib),
        )
