"""Keeps a replica's revocations and the log's the same, by adding each to the other."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from itertools import islice
from pathlib import Path

from hocket.scheduler.core.servers.replaced_machines import is_witness_wanted
from hocket.scheduler.core.state.commands import KeptRevocations, Refused, Revoke
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.peers import AskRevoked, PeerMessage, Questions, Revoked
from hocket.site.authenticator import REREAD_S, Authenticator, revoked_in, write_revoked
from hocket.site.config import Site
from hocket.site.files import BadFile
from hocket.site.tls import store_context
from hocket.store.gateway import Gateway
from hocket.store.managed.peers import Supervisors
from hocket.store.managed.rules import majority

MOST_A_COMMAND = 1_000
_SINCE = "since-restore"  # in the file, beside the servers

log = logging.getLogger(__name__)


class FromPeers:
    """Asks the other replicas themselves, on a site that has no supervisors, and answers them."""

    def __init__(self, authenticator: Authenticator, send: Callable[[int, PeerMessage], None]):
        self.pass_on: Callable[[int, PeerMessage], None] = lambda peer, message: None
        self._authenticator, self._send = authenticator, send
        self._questions = Questions[Revoked]()

    def receive(self, peer: int, message: PeerMessage) -> None:
        match message:
            case AskRevoked(question):
                self._send(peer, Revoked(question, self._authenticator.revoked_beyond({})))
            case Revoked(question):
                self._questions.answer(question, message)
            case _:
                self.pass_on(peer, message)

    async def revocations(self, member: int) -> dict[str, int] | None:
        answer = await self._questions.ask(lambda n: self._send(member, AskRevoked(n)), REREAD_S)
        return answer.revoked_ms if answer else None


async def learn_from_most(
    site: Site, me: int, authenticator: Authenticator, peers: FromPeers
) -> None:
    """Returns once it knows the files of a majority of the replicas, and of all that answered.

    The log lacks a revocation that a restore forgot or that was made in an outage, and so may this
    replica's own disk. The others tell the log, but that takes a leader, and until then this one
    would serve the revoked.
    """
    count, has_warned = len(site.replicas), False
    unheard = [member for member in range(count) if member != me]
    async with AsyncExitStack() as stack:
        ask = peers.revocations
        if not site.store_endpoints:
            session = await stack.enter_async_context(Gateway(store_context(site, me)).session)
            ask = Supervisors(session, site).revocations
        while True:
            files = await asyncio.gather(*map(ask, unheard))
            for revoked_ms in filter(None, files):
                authenticator.learn(revoked_ms)
            unheard = [member for member, file in zip(unheard, files, strict=True) if file is None]
            if count - len(unheard) >= majority(count):
                return
            if not has_warned:
                has_warned = True
                log.warning(
                    "Serving nothing until most replicas have said whom they have revoked. "
                    "Replica %s has not.",
                    " and ".join(map(str, unheard)),
                )
            await asyncio.sleep(REREAD_S / 4)


@asynccontextmanager
async def keep_on_disk(authenticator: Authenticator, data_folder: Path) -> AsyncIterator[None]:
    """Keeps the revocations of servers, since one by a successor's registration is in no file."""
    path, kept = data_folder / "revoked-servers.toml", {}
    try:
        kept = revoked_in(path)
        authenticator.since_s = kept.get(_SINCE)
        authenticator.learn({name: ms for name, ms in kept.items() if name != _SINCE})
    except (BadFile, OSError) as error:
        log.error("Relying on the log for the revocations of servers, because of %s", error)

    def write(revoked_ms: dict[str, int]) -> None:
        data_folder.mkdir(parents=True, exist_ok=True)
        write_revoked(path, revoked_ms)

    async def keep(kept: dict[str, int]) -> None:
        while True:
            news = authenticator.revoked_beyond(kept).items()
            unsaved = {name: ms for name, ms in news if name.startswith("server-")}
            if authenticator.since_s is not None and _SINCE not in kept:
                unsaved[_SINCE] = authenticator.since_s
            if unsaved:
                with suppress(OSError):  # it tries again, and the log has them meanwhile
                    await asyncio.to_thread(write, kept | unsaved)
                    kept = kept | unsaved
            await asyncio.sleep(REREAD_S)

    keeping = asyncio.create_task(keep(kept))
    try:
        yield
    finally:
        keeping.cancel()


class Revocations:
    def __init__(self, replica: Replica, authenticator: Authenticator) -> None:
        self._replica, self._authenticator = replica, authenticator
        self._learned: dict[str, int] = {}
        replica.listeners.append(lambda _: self._learn())
        self._learn()

    async def tell_the_log(self) -> None:
        while True:
            news = self._authenticator.revoked_beyond(self._replica.state.ledger.revoked_ms)
            with suppress(Refused):
                if news:
                    await self._replica.write(Revoke(dict(islice(news.items(), MOST_A_COMMAND))))
                elif self._replica.ready:
                    await self._bear_witness()
            await asyncio.sleep(REREAD_S / 4)

    async def _bear_witness(self) -> None:
        """Tells a restored log how far back this replica's revocations go."""
        authenticator, state, peers = self._authenticator, self._replica.state, self._replica.peers
        if authenticator.since_s is None:
            authenticator.since_s = self._replica.restored_s
        command = KeptRevocations(peers.me, peers.replicas, authenticator.since_s)
        if is_witness_wanted(state, command):
            await self._replica.write(command)

    def _learn(self) -> None:
        if (logged := self._replica.state.ledger.revoked_ms) is not self._learned:
            self._learned = logged
            self._authenticator.learn(logged)
