"""How a supervisor learns the status of members that it cannot reach. Pure, like `rules`.

The members can bootstrap a generation only if they agree on who takes part. If each counted only
those that answer it, one broken link would make them disagree for ever. So each passes on what it
has heard, and all that are connected, directly or through others, come to have the same view.

A link counts only if each end reaches the other. Otherwise the rest would wait for a member that
cannot hear them. A status names the members that it came through, and never passes one twice, so
that of a dead member is gone after a few rounds. It may be out of date, which `rules` allows for.
"""

from collections.abc import Mapping

from msgspec import Struct

from hocket.store.managed.rules import Status


class Heard(Struct, frozen=True):
    status: Status
    through: tuple[int, ...] = ()  # the members that passed it on


class Gossip(Struct, frozen=True):
    """What one member learned of the others, when it last asked them."""

    heard: dict[int, Heard] = {}
    unreachable: frozenset[int] = frozenset()  # those that did not answer it themselves

    @property
    def relayed(self) -> frozenset[int]:
        return frozenset(member for member, heard in self.heard.items() if heard.through)

    def view(self, me: int, mine: Status, members: int) -> list[Status | None]:
        statuses = {member: heard.status for member, heard in self.heard.items()} | {me: mine}
        return [statuses.get(member) for member in range(members)]


def merge(me: int, answers: Mapping[int, tuple[Status, Gossip] | None]) -> Gossip:
    """Each member's status by the shortest way. `answers` has every other member."""
    heard: dict[int, Heard] = {}
    for peer, answer in sorted(answers.items()):
        if answer is None or me in answer[1].unreachable:
            continue
        status, gossip = answer
        heard[peer] = Heard(status)
        for member, news in gossip.heard.items():
            through = (*news.through, peer)
            is_shorter = member not in heard or len(through) < len(heard[member].through)
            if is_shorter and me not in (member, *through):
                heard[member] = Heard(news.status, through)
    return Gossip(heard, frozenset(peer for peer, answer in answers.items() if answer is None))
