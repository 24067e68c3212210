"""Changing the store's list of members, through a voter that has a leader."""

import contextlib
import itertools
import logging
import re
import secrets
from collections.abc import Callable

from msgspec import Struct, field

from hocket.model.errors import HocketError
from hocket.site.authority import issued_ms
from hocket.site.config import ReplicaAddress, Site
from hocket.site.identity import Identity
from hocket.store.client import Range, Store
from hocket.store.gateway import Gateway, Nothing, OutcomeUnknown
from hocket.store.layout import MARK_KEY, Holder, claim_key, open_claim
from hocket.store.managed import joining
from hocket.store.timeouts import MEMBERSHIP_S, ONE_OFF_DEADLINE_S

MOST_STEPS = 16

# Nothing listens at a placeholder's address. The replica's own etcd would act on its messages.
_PLACEHOLDER = "https://placeholder-{learner}-{port}@{host}:1"
_PEER_URL = re.compile(
    r"https://placeholder-(?P<learner>\d+)-(?P<its_port>\d+)@(?P<its_host>.+):1"
    r"|https://(\w+?(_for_(?P<replaces>\d+))?@)?(?P<host>.+):(?P<port>\d+)"
)

log = logging.getLogger(__name__)


class _Member(Struct):
    id: int = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    learner: bool = field(name="isLearner", default=False)


class _Members(Struct):
    members: list[_Member]


def new_peer_url(replica: ReplicaAddress, replaces: int) -> str:
    """An address that no earlier life of the member had, which names the voter that it replaces.

    A joining etcd asks any peer which member has its address, and takes that identity. A peer that
    lags would hand it the identity of the voter that it replaces, with none of that voter's log.
    """
    return replica.store_peer_url.replace("//", f"//{secrets.token_hex(6)}_for_{replaces}@")


class Membership:
    def __init__(self, gateway: Gateway, site: Site, through: int) -> None:
        self._gateway = gateway
        self._site, self._replicas = site, site.replicas
        self._endpoint = site.replicas[through].store_url

    async def learner_url(self, me: int) -> str:
        return new_peer_url(self._replicas[me], joining.old_voter(await self._members(), me))

    async def replace(self, me: int, peer_url: str, has_had_its_turn: Callable[[int], bool]) -> str:
        """Swap our stopped member for a new learner, and return etcd's `initial-cluster`.

        Once the learner is added, the others hold all that the old member helped to commit.
        `has_had_its_turn` says whether the join of a replica that is in the way may be undone.
        """
        listed, may_undo = await self._call("list", {}), False
        for _ in range(MOST_STEPS):
            added = next((member.id for member in listed if member.peer_urls == [peer_url]), None)
            match joining.next_step(list(map(self._read, listed)), me, added, may_undo):
                case joining.AddLearner():
                    listed = await self._call("add", {"peerURLs": [peer_url], "isLearner": True})
                case joining.AddPlaceholder() | joining.Remove() as step:
                    listed = await self._change(step)
                case joining.Blocked(by):
                    if not (may_undo := has_had_its_turn(by)):
                        raise HocketError(f"replica {by} is joining, and gets a while to finish")
                case joining.Ready():
                    return ",".join(f"{self._name(one)}={one.peer_urls[0]}" for one in listed)
        raise HocketError("the store's list of members keeps changing")

    async def check_entry(self, me: int, generation: int) -> bool:
        """Raises if another machine runs this replica. Says whether the generation is marked."""
        store, key = Store(self._gateway, [self._endpoint], ONE_OFF_DEADLINE_S), claim_key(me)
        claims, marks = (await store.peek(Range(key), Range(MARK_KEY))).ranges
        issued = issued_ms(self._site.credentials_file(Identity.replica(me)))
        mine = Holder(store.restored_s or 0, issued, self._replicas[me].host)
        if claims and open_claim(key, claims[0].value) > mine:
            raise HocketError(f"another machine has newer credentials for replica {me}")
        if marks and not marks[0].value.startswith(b"%d " % generation):
            raise HocketError("the member that it would join through is of another generation")
        return bool(marks)

    async def tidy(self, me: int) -> None:
        if step := joining.tidying(await self._members(), me):
            log.warning("Changing this replica's members, to clear up after a late request")
            await self._change(step)

    async def depose_leader(self, me: int) -> int | None:
        """Has another replica lead etcd, and returns the one that did."""
        voters = [voter for voter in await self._real_voters() if voter.replica != me]
        for leader, successor in itertools.permutations(voters, 2):
            if await self._transfer(leader.replica, successor):
                return leader.replica
        return None

    async def pass_on_the_lead(self, me: int, successor: int) -> None:
        """Does nothing unless our member leads etcd."""
        for voter in await self._real_voters():
            if voter.replica == successor and await self._transfer(me, voter):
                log.warning("Replica %d now leads the store, as it reaches every other", successor)

    async def promote(self, peer_url: str) -> None:
        for member in await self._call("list", {}):
            if member.learner and member.peer_urls == [peer_url]:
                request = {"ID": str(member.id)}
                path = "cluster/member/promote"
                await self._gateway.call(self._endpoint, path, request, Nothing, MEMBERSHIP_S)

    async def _members(self) -> list[joining.Member]:
        return list(map(self._read, await self._call("list", {})))

    async def _real_voters(self) -> list[joining.Member]:
        return [one for one in await self._members() if not (one.learner or one.stands_in_for)]

    async def _transfer(self, leader: int, successor: joining.Member) -> bool:
        url, request = self._replicas[leader].store_url, {"targetID": str(successor.id)}
        with contextlib.suppress(OutcomeUnknown):  # any but the leader refuses
            path = "maintenance/transfer-leadership"
            await self._gateway.call(url, path, request, Nothing, MEMBERSHIP_S)
            return True
        return False

    async def _change(self, step: joining.AddPlaceholder | joining.Remove) -> list[_Member]:
        if isinstance(step, joining.Remove):
            return await self._call("remove", {"ID": str(step.member.id)})
        log.warning("Undoing the join that replica %d left unfinished", step.learner.replica)
        return await self._call("add", {"peerURLs": [self._placeholder(step.learner)]})

    def _placeholder(self, learner: joining.Member) -> str:
        """The address of a learner's placeholder. etcd refuses two members with one address."""
        replica = self._replicas[learner.replica]
        return _PLACEHOLDER.format(
            learner=learner.id, port=replica.store_peer_port, host=replica.host
        )

    def _read(self, member: _Member) -> joining.Member:
        if url := _PEER_URL.fullmatch(member.peer_urls[0]):
            address = url["host"] or url["its_host"], int(url["port"] or url["its_port"])
            stands_in_for = int(url["learner"]) if url["learner"] else None
            replaces = int(url["replaces"]) if url["replaces"] and member.learner else None
            for number, replica in enumerate(self._replicas):
                if (replica.host, replica.store_peer_port) == address:
                    return joining.Member(
                        member.id, number, member.learner, stands_in_for, replaces
                    )
        raise HocketError(
            f"this site.toml does not list the store's member at {member.peer_urls[0]}, "
            "so one of them is out of date; see Moving replicas in the runbook"
        )

    def _name(self, member: _Member) -> str:
        known = self._read(member)
        return f"placeholder-{known.id}" if known.stands_in_for else f"replica-{known.replica}"

    async def _call(self, verb: str, request: object) -> list[_Member]:
        path = f"cluster/member/{verb}"
        answer = await self._gateway.call(self._endpoint, path, request, _Members, MEMBERSHIP_S)
        return answer.members
