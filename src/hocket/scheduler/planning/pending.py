"""Facts that wait for the planner's next round."""

from collections.abc import Iterable

from hocket.model.planning import ClusterGrew, Fact, LinkChanged


class Pending:
    """A growth holds the whole cluster, so a later one takes the place of an earlier.

    Not across a link's change, which names the link by its number at the time.
    """

    def __init__(self) -> None:
        self._facts: list[Fact] = []
        self._growth_at: int | None = None

    def __bool__(self) -> bool:
        return bool(self._facts)

    def add(self, facts: Iterable[Fact]) -> None:
        for fact in facts:
            if isinstance(fact, LinkChanged):
                self._growth_at = None
            elif isinstance(fact, ClusterGrew):
                if self._growth_at is not None:
                    self._facts[self._growth_at] = fact
                    continue
                self._growth_at = len(self._facts)
            self._facts.append(fact)

    def take(self) -> list[Fact]:
        facts, self._facts, self._growth_at = self._facts, [], None
        return facts
