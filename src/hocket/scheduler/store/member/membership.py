"""Changing the store's list of members, through a voter that has a leader."""

import secrets

from msgspec import Struct, field

from hocket.model.errors import HocketError
from hocket.scheduler.store.gateway import Gateway, Nothing
from hocket.site.config import Replica, Site

DEADLINE_S = 3.0


class _Member(Struct):
    id: int = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    learner: bool = field(name="isLearner", default=False)

    def is_at(self, replica: Replica) -> bool:
        address = replica.store_peer_url.removeprefix("https://")
        return self.peer_urls[0].endswith((f"/{address}", f"@{address}"))


class _Members(Struct):
    members: list[_Member]


def new_peer_url(replica: Replica) -> str:
    """An address that no earlier life of the member had.

    A joining etcd asks any peer which member has its address, and takes that identity. A peer that
    lags would hand it the identity of the voter that it replaces, with none of that voter's log.
    """
    return replica.store_peer_url.replace("//", f"//{secrets.token_hex(6)}@")


class Membership:
    def __init__(self, gateway: Gateway, site: Site, through: int) -> None:
        self._gateway = gateway
        self._replicas = site.replicas
        self._endpoint = site.replicas[through].store_url

    async def replace(self, me: int, peer_url: str) -> str:
        """Swap our stopped member for a new learner, and return etcd's `initial-cluster`.

        Once the learner is added, the others hold all that the old member helped to commit. Only
        one voter may be missing at a time, so that a write is always on most replicas' disks.
        etcd allows one learner, so adding ours first keeps two members from leaving at once.
        """
        replica = self._replicas[me]
        members = (await self._call("list", {})).members
        for member in members:
            if member.learner and member.is_at(replica):
                await self._call("remove", {"ID": str(member.id)})
        self._check_turn(replica, members)
        members = (await self._call("add", {"peerURLs": [peer_url], "isLearner": True})).members
        self._check_turn(replica, members)
        for member in list(members):
            if not member.learner and member.is_at(replica):
                members = (await self._call("remove", {"ID": str(member.id)})).members
        return ",".join(f"{self._name(member)}={member.peer_urls[0]}" for member in members)

    async def promote(self, peer_url: str) -> None:
        for member in (await self._call("list", {})).members:
            if member.learner and member.peer_urls == [peer_url]:
                request = {"ID": str(member.id)}
                path = "cluster/member/promote"
                await self._gateway.call(self._endpoint, path, request, Nothing, DEADLINE_S)

    def _check_turn(self, me: Replica, members: list[_Member]) -> None:
        for member in members:
            if not any(map(member.is_at, self._replicas)):
                raise HocketError(
                    f"this site.toml does not list the store's member at {member.peer_urls[0]}, "
                    "so one of them is out of date; see Moving replicas in the runbook"
                )
        for number, replica in enumerate(self._replicas):
            if replica != me and not any(m.is_at(replica) and not m.learner for m in members):
                raise HocketError(f"replica {number} has begun to join, and must finish first")

    def _name(self, member: _Member) -> str:
        numbers = (n for n, replica in enumerate(self._replicas) if member.is_at(replica))
        return f"replica-{next(numbers)}"

    async def _call(self, verb: str, request: object) -> _Members:
        path = f"cluster/member/{verb}"
        return await self._gateway.call(self._endpoint, path, request, _Members, DEADLINE_S)
