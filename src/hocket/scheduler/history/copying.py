"""Copies the history from the replicas into a backup, and back. It runs on a replica's machine."""

import asyncio
import sqlite3
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress
from functools import cached_property
from pathlib import Path

import aiohttp
from msgspec import DecodeError, json, msgpack

from hocket.model.api import Problem
from hocket.model.errors import HocketError
from hocket.scheduler.core.state.history_marks import Link
from hocket.scheduler.history import backup_file, records
from hocket.scheduler.history.database import Database
from hocket.scheduler.history.disk import FILE, FOLDER
from hocket.scheduler.history.records import Span
from hocket.scheduler.replication.peers import Page, Wanted
from hocket.scheduler.timeouts import HISTORY_COPY_S, HISTORY_ROUND_S, SENDING_S, now_s
from hocket.site.authenticator import Authenticator
from hocket.site.authority import issued_ms
from hocket.site.config import Site
from hocket.site.identity import Credential, Identity
from hocket.site.tls import token_context
from hocket.store.opening import data_folder_of

READ_PATH, WRITE_PATH = "/history/read", "/history/write"

_TOKEN_S = 86_400
_LACKING = msgpack.Decoder[Wanted | None](Wanted | None)


async def save(site: Site, me: int, span: Span, backup: Path) -> int:
    """Every record is checked against the chain, so it does not matter which replica sent it.

    Returns the number of scripts of which it found no sound copy.
    """
    if (link := span.first_from(span.head)) is None:
        return 0
    async with _replicas(site, me) as replicas:
        with backup_file.appending(backup) as pages:
            while link:
                data, link = await replicas.page(link)
                pages.add(data)
                link = span.first_from(link)
    return len(replicas.lost_scripts)


async def restore(site: Site, me: int, backup: Path, history: range) -> Wanted | None:
    """Gives it to most replicas, which take what they lack. Returns something still lacking."""

    async def give(replica: int) -> Wanted | None:
        lacking = None
        for page in backup_file.pages(backup, history):
            answer = await replicas.insist(replica, WRITE_PATH, page)
            if (lacking := _LACKING.decode(answer)) is None:
                break
        return lacking

    async with _replicas(site, me) as replicas:
        tasks = [asyncio.create_task(give(replica)) for replica in range(len(site.replicas))]
        answers, failures = list[Wanted | None](), []
        try:
            for task in asyncio.as_completed(tasks):
                try:
                    answers.append(await task)
                except HocketError as error:
                    failures.append(error)
                if 2 * len(answers) > len(tasks):
                    return answers[-1]
        finally:
            for giving in tasks:
                giving.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
    raise failures[0]


@asynccontextmanager
async def _replicas(site: Site, me: int) -> AsyncIterator["_Replicas"]:
    """The API's port takes no replica's certificate, but a replica can sign itself a token."""
    identity = Identity.replica(me)
    issued = issued_ms(site.credentials_file(identity))
    token = Authenticator(site).token_for(Credential(identity, issued, int(time.time() + _TOKEN_S)))
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=token_context(site)),
        headers={"Authorization": f"Bearer {token}"},
        timeout=aiohttp.ClientTimeout(total=SENDING_S, connect=5 * HISTORY_ROUND_S),
    ) as session:
        yield _Replicas(session, site, me)


class _Replicas:
    def __init__(self, session: aiohttp.ClientSession, site: Site, me: int) -> None:
        self._session, self._site = session, site
        self._source = self._me = me
        self.lost_scripts = set[str]()

    async def page(self, link: Link) -> tuple[bytes, Link]:
        """From any replica. Also returns the record before the page's oldest."""
        deadline_s = now_s() + HISTORY_COPY_S
        while True:
            failures = []
            for _ in self._site.replicas:
                try:
                    before = _before(
                        page := await self._read(self._source, link), link, self._source
                    )
                    for name, sealed in page.scripts.items():
                        page.scripts[name] = sealed or await self._script(name)
                    return msgpack.encode(page), before
                except HocketError as error:
                    failures.append(str(error))
                    self._source = (self._source + 1) % len(self._site.replicas)
            if now_s() > deadline_s:
                raise HocketError("; ".join(failures))
            await asyncio.sleep(HISTORY_ROUND_S)

    async def _script(self, name: str) -> bytes:
        """Sealed. Empty if no replica that answers has a sound copy."""
        for replica in range(len(self._site.replicas)):
            with suppress(HocketError):
                if sealed := (await self._read(replica, name)).scripts[name]:
                    return sealed
        self.lost_scripts.add(name)
        return b""

    async def _read(self, replica: int, wanted: Wanted) -> Page:
        """This machine's replica may have been stopped, as for a move. Then its file is read."""
        try:
            data = await self._call(replica, READ_PATH, msgpack.encode(wanted))
        except HocketError:
            if replica != self._me or self._own_data is None:
                raise
            return await asyncio.to_thread(_page_in, self._own_data / FOLDER / FILE, wanted)
        return msgpack.decode(data, type=Page)

    @cached_property
    def _own_data(self) -> Path | None:
        return data_folder_of(self._site, self._me)

    async def insist(self, replica: int, path: str, body: bytes) -> bytes:
        deadline_s = now_s() + HISTORY_COPY_S
        while True:
            try:
                return await self._call(replica, path, body)
            except HocketError:
                if now_s() > deadline_s:
                    raise
            await asyncio.sleep(HISTORY_ROUND_S)

    async def _call(self, replica: int, path: str, body: bytes) -> bytes:
        url = self._site.replicas[replica].api_url + path
        try:
            async with self._session.post(url, data=body) as answer:
                data = await answer.read()
        except (aiohttp.ClientError, OSError) as error:
            raise HocketError(f"replica {replica} does not answer ({error})") from None
        if not answer.ok:
            why = answer.reason
            with suppress(DecodeError):
                why = json.decode(data, type=Problem).message
            raise HocketError(f"replica {replica} says: {why}")
        return data


def _page_in(file: Path, wanted: Wanted) -> Page:
    try:
        with closing(Database.open(file, "ro")) as database, database.transaction():
            return database.page(wanted)
    except sqlite3.Error as error:
        raise HocketError(f"{file} cannot be read ({error})") from None


def _before(page: Page, link: Link, replica: int) -> Link:
    for sealed in page.records or [b""]:
        if not sealed or (envelope := records.envelope_of(sealed)).link != link:
            raise HocketError(f"replica {replica} lacks record {link.serial:,}")
        link = envelope.previous
    return link
