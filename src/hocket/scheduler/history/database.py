"""One replica's copy of the history, in SQLite. Every call here blocks.

Only `records` and `scripts` hold anything of their own. The other tables are for finding things.

A disk may be old, or hold records that a restore has since forgotten, so no record counts just for
being here. `breaks` lists those that do not follow from the one before them. That makes it quick
to find the latest that is lacking, going back from the link that the state names.

SQLite has no checksums, and a damaged index would say that a job or a key does not exist. So those
two indexes have twins, which must agree with them. So have the dates that narrow a search.

A script is no part of the chain. One that is damaged is empty until a sound copy comes, and its
jobs count all the same.
"""

import sqlite3
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Literal

from hocket.model.api import FINISHED, JobState
from hocket.model.arrays import split_id
from hocket.scheduler.core.state.history_marks import Link
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.history import records, summaries
from hocket.scheduler.history.records import DamagedFile, DamagedRecord, Record, Span
from hocket.scheduler.replication.peers import Page, Wanted

SEARCHED_CHARACTERS = 4096  # of a job's name and command
BLOCK_JOBS = 1024
PART_RECORDS = 100_000  # a user's share is counted, and expires, in parts
LISTED_BYTES = 480  # that a job takes in `summaries`, `jobs` and its indexes, beside its texts
PAGE_BYTES = 500_000
EXPIRED_A_STEP = 2_000
CHECKED_A_STEP = 300  # one a second reads 20 million in a day

_SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = -16000;
    PRAGMA journal_size_limit = 64000000;
    CREATE TABLE IF NOT EXISTS records (serial INTEGER PRIMARY KEY, previous, chain, sealed);
    CREATE TABLE IF NOT EXISTS damaged (serial, sealed);
    CREATE TABLE IF NOT EXISTS breaks (serial INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS scripts (name PRIMARY KEY, serial, sealed);
    CREATE INDEX IF NOT EXISTS scripts_by_serial ON scripts (serial);
    CREATE INDEX IF NOT EXISTS lacking_scripts ON scripts (name) WHERE sealed = x'';
    CREATE TABLE IF NOT EXISTS readings (serial INTEGER PRIMARY KEY, at_s);
    CREATE INDEX IF NOT EXISTS readings_by_date ON readings (at_s);
    CREATE TABLE IF NOT EXISTS blocks (block INTEGER PRIMARY KEY, submitted_s, finished_s);
    CREATE INDEX IF NOT EXISTS blocks_twin ON blocks (block, submitted_s, finished_s);
    CREATE TABLE IF NOT EXISTS shares (user, part, last, bytes, PRIMARY KEY (user, part));
    CREATE TABLE IF NOT EXISTS summaries (
        user, serial INTEGER, summary, PRIMARY KEY (user, serial)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS jobs (
        serial INTEGER PRIMARY KEY, number, element, user, key, name, tenant, pool, states,
        submitted_s, finished_s, text
    );
    CREATE INDEX IF NOT EXISTS by_number ON jobs (number, element);
    CREATE INDEX IF NOT EXISTS by_number_twin ON jobs (number, element);
    CREATE INDEX IF NOT EXISTS by_name ON jobs (name, number, element);
    CREATE INDEX IF NOT EXISTS by_key ON jobs (key, user, element) WHERE element < 0;
    CREATE INDEX IF NOT EXISTS by_key_twin ON jobs (key, user, element) WHERE element < 0;
    CREATE INDEX IF NOT EXISTS by_user ON jobs (
        user, number, element, states, submitted_s, finished_s, tenant, pool, text
    ) WHERE element < 0;
"""
_NOTE_BLOCK = """
    INSERT INTO blocks VALUES (?, ?, ?) ON CONFLICT (block) DO UPDATE SET
    submitted_s = min(submitted_s, excluded.submitted_s),
    finished_s = max(finished_s, excluded.finished_s)
"""
_NOTE_SCRIPT = """
    INSERT INTO scripts VALUES (?, ?, ?) ON CONFLICT (name) DO UPDATE SET
    serial = max(serial, excluded.serial), sealed = coalesce(nullif(excluded.sealed, x''), sealed)
"""
_NOTE_SHARE = """
    INSERT INTO shares VALUES (?, ?, ?, ?) ON CONFLICT (user, part) DO UPDATE SET
    last = max(last, excluded.last), bytes = bytes + excluded.bytes
"""
_NOTE_BREAKS = """
    INSERT INTO breaks SELECT own.serial FROM records AS own
    LEFT JOIN records AS before ON before.serial = own.serial - 1
    WHERE own.serial BETWEEN ? AND ? AND before.chain IS NOT own.previous
"""
_DROP_SUMMARIES = """
    DELETE FROM summaries
    WHERE (user, serial) IN (SELECT user, serial FROM jobs WHERE serial BETWEEN ? AND ?)
"""
_INDEXED = {  # by index: which rows it has, and its columns
    "by_number": ("TRUE", "number, element"),
    "by_name": ("TRUE", "name, number, element"),
    "by_key": ("element < 0", "key, user"),
    "by_user": (
        "element < 0",
        "user, number, element, states, submitted_s, finished_s, tenant, pool, text",
    ),
}
_NOT_INDEXED = " OR ".join(
    f"({rows} AND NOT EXISTS (SELECT 1 FROM jobs INDEXED BY {index} WHERE {rows} AND"
    f" +serial = own.serial AND ({columns}) IS (own.{columns.replace(', ', ', own.')})))"
    for index, (rows, columns) in _INDEXED.items()
)


def state_bits(states: Iterable[JobState]) -> int:
    return sum(1 << bit for bit, name in enumerate(sorted(FINISHED)) if name in states)


def searched_text(job: Job) -> str:
    return " ".join((job.spec.name, *job.spec.command))[:SEARCHED_CHARACTERS].lower()


def listing(serial: int, job: Job) -> tuple[object, ...]:
    """Its row of `jobs`. A job that is no array's element has the element -1."""
    spec, (number, index) = job.spec, split_id(job.id)
    states = state_bits({job.state, *(job.array.ended if job.array else ())})
    names = job.user, job.key, spec.name, spec.tenant, spec.pool or ""
    place = serial, int(number), -1 if index is None else index
    return *place, *names, states, job.submitted_s, job.finished_s, searched_text(job)


def sealed_scripts(texts: Mapping[str, bytes]) -> dict[str, bytes]:
    return {name: zlib.compress(text) for name, text in texts.items()}


class Database:
    def __init__(self, sql: sqlite3.Connection) -> None:
        self.sql = sql
        sql.text_factory = partial(str, errors="replace")  # so that `check` can mend it

    @classmethod
    def open(cls, file: Path, mode: Literal["ro", "rwc"]) -> "Database":
        address = f"{file.absolute().as_uri()}?mode={mode}"
        return cls(sqlite3.connect(address, uri=True, isolation_level=None))

    def made(self) -> "Database":
        """With its tables, and set up for writing."""
        with closing(sqlite3.connect(":memory:")) as sound:
            sound.executescript(_SCHEMA)
            query = "SELECT type, name, tbl_name, sql FROM sqlite_master"
            if not set(self.sql.execute(query)) <= set(sound.execute(query)):
                raise DamagedFile
        self.sql.executescript(_SCHEMA)
        return self

    def close(self) -> None:
        self.sql.close()

    @contextmanager
    def transaction(self) -> Iterator[None]:
        self.sql.execute("BEGIN")
        with self.sql:
            yield

    def has(self, link: Link) -> bool:
        return self._links_from(link.serial)[:1] == [link]

    def lacking(self, span: Span) -> Link | None:
        """The latest record of the span that is not here. None if the history is whole."""
        link = span.first_from(span.head)
        while link and self.has(link):
            link = span.first_from(self._before_the_run_of(link))
        return link

    def rest_before(self, serial: int, known: Sequence[Link], forks: Sequence[int] = ()) -> Link:
        """The latest older record that is surely of the history which has the `known` links.

        A run of records counts only if one of those links is in it or just before it, or if it led
        up to a record that was then damaged here. Beyond one of its `forks`, only a further link
        tells its records from those that it forgot.
        """
        while rest := self._links_from(serial - 1):
            serial = (before := self._before_the_run_of(rest[0])).serial + 1
            within = [link for link in known if serial <= link.serial <= rest[0].serial]
            last = next(filter(self.has, reversed(within)), Link())
            if passed := [fork for fork in forks if last.serial <= fork < rest[0].serial]:
                serial = max(serial, passed[0] + 1)
            elif self.has(within[-1]) if within else self._is_own(before, rest[0], known):
                return rest[0]
            elif last.serial:
                return last
        return Link()

    def _is_own(self, before: Link, last: Link, known: Sequence[Link]) -> bool:
        query = "SELECT min(serial) FROM damaged WHERE serial > ?"
        (next_damaged,) = self.sql.execute(query, [before.serial]).fetchone()
        was_cut_off = next_damaged == last.serial + 1 and not self.sealed(before.serial)
        return was_cut_off or bool(before.serial and before in known)

    def _before_the_run_of(self, link: Link) -> Link:
        """A run's records each follow from the one before."""
        query = "SELECT serial - 1, previous FROM breaks JOIN records USING (serial)"
        query += " WHERE serial <= ? ORDER BY serial DESC LIMIT 1"
        found = self.sql.execute(query, [link.serial]).fetchone()
        if not found or found[0] >= link.serial:
            raise DamagedFile
        return Link(*found)

    def page(self, wanted: Wanted) -> Page:
        """What is here of it. A record comes with some of those that lead up to it."""
        if isinstance(wanted, str):
            return Page([], {wanted: self.script(wanted)})
        page, link, size_bytes = Page([], {}), wanted, 0
        query = "SELECT serial, chain, sealed FROM records WHERE serial <= ? ORDER BY serial DESC"
        for serial, chain, sealed in self.sql.execute(query, [link.serial]):
            if Link(serial, chain) != link or size_bytes > PAGE_BYTES:
                break
            envelope = records.envelope_of(sealed, serial)
            if envelope.script and envelope.script not in page.scripts:
                page.scripts[envelope.script] = script = self.script(envelope.script)
                size_bytes += len(script)
            page.records.append(sealed)
            link, size_bytes = envelope.previous, size_bytes + len(sealed)
        return page

    def sealed(self, serial: int) -> bytes:
        """Not yet checked, and empty if it is not here."""
        found = self.sql.execute("SELECT sealed FROM records WHERE serial = ?", [serial]).fetchone()
        return found[0] if found else b""

    def script(self, name: str) -> bytes:
        """Sealed, and checked. Empty if it is damaged or not here."""
        found = self.sql.execute("SELECT sealed FROM scripts WHERE name = ?", [name])
        sealed: bytes = (found.fetchone() or [b""])[0]
        with suppress(DamagedRecord):
            records.unsealed(sealed)
            return sealed
        return b""

    def lacking_script(self, after: str = "") -> str:
        """The next name of one that is known to be damaged. Empty if there is none."""
        query = "SELECT coalesce(min(name), '') FROM scripts WHERE sealed = x'' AND name > ?"
        return str(self.sql.execute(query, [after]).fetchone()[0])

    def take(self, page: Page, span: Span) -> None:
        """Of a page from elsewhere. A record replaces another only if the span calls for it."""
        lacking, new = self.lacking(span), []
        for sealed in page.records:
            envelope = records.envelope_of(sealed)
            link = envelope.link
            here = [one for one in self._links_from(link.serial) if one.serial == link.serial]
            if here != [link] and (link == lacking or not here) and link.serial > span.expired:
                new.append(Record(envelope, sealed, envelope.content()))
            if link == lacking:
                lacking = envelope.previous
        self.put(new[::-1], page.scripts)
        for name, sealed in page.scripts.items():
            if sealed and not self.script(name):
                self._replace_script(name, sealed)

    def _replace_script(self, name: str, sealed: bytes) -> None:
        self.sql.execute("UPDATE scripts SET sealed = ? WHERE name = ?", [sealed, name])

    def put(self, some: Sequence[Record], scripts: Mapping[str, bytes]) -> None:
        """They are in order, and replace any that have their serials."""
        if not some:
            return
        query = "SELECT serial FROM records WHERE serial BETWEEN ? AND ?"
        ends = some[0].envelope.link.serial, some[-1].envelope.link.serial
        here = {serial for (serial,) in self.sql.execute(query, ends)}
        self._charge([one for one in some if one.envelope.link.serial not in here], scripts)
        rows, jobs, shown = [], [], []
        readings, audits = list[tuple[int, float]](), list[tuple[int, float]]()
        last_uses, blocks = {}, dict[int, tuple[float, float]]()
        for envelope, sealed, content in some:
            serial = envelope.link.serial
            rows.append((serial, envelope.previous.chain, envelope.link.chain, sealed))
            last_uses[envelope.script] = serial
            if isinstance(content, Job):
                jobs.append(listing(serial, content))
                shown.append((content.user, serial, summaries.sealed(serial, content)))
                dates = content.submitted_s, content.finished_s or 0.0
                block = int(split_id(content.id)[0]) // BLOCK_JOBS
                first_s, last_s = blocks.get(block, dates)
                blocks[block] = min(first_s, dates[0]), max(last_s, dates[1])
            else:
                (readings if content.has_usage else audits).append((serial, content.at_s))
        many = self.sql.executemany
        many(_DROP_SUMMARIES, [(row[0], row[0]) for row in rows if row[0] in here])
        many("DELETE FROM jobs WHERE serial = ?", [row[:1] for row in readings + audits])
        many("DELETE FROM readings WHERE serial = ?", [row[:1] for row in jobs + audits])
        many("REPLACE INTO records VALUES (?, ?, ?, ?)", rows)
        many(f"REPLACE INTO jobs VALUES (?{', ?' * 11})", jobs)
        many("REPLACE INTO summaries VALUES (?, ?, ?)", shown)
        many("REPLACE INTO readings VALUES (?, ?)", readings)
        many(_NOTE_BLOCK, [(block, *dates) for block, dates in blocks.items()])
        last_uses.pop("", None)
        many(_NOTE_SCRIPT, [(name, at, scripts.get(name, b"")) for name, at in last_uses.items()])
        self._note_breaks(rows[0][0], rows[-1][0] + 1)

    def _charge(self, some: Sequence[Record], scripts: Mapping[str, bytes]) -> None:
        """Adds new records to their users' shares."""
        unpaid = {name: len(sealed) for name, sealed in scripts.items() if not self.script(name)}
        for envelope, sealed, job in some:
            if isinstance(job, Job):
                serial = envelope.link.serial
                size_bytes = LISTED_BYTES + len(sealed) + 2 * len(searched_text(job).encode())
                size_bytes += unpaid.pop(envelope.script, 0)
                self.sql.execute(
                    _NOTE_SHARE, [job.user, serial // PART_RECORDS, serial, size_bytes]
                )

    def reusable_bytes(self) -> int:
        query = "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
        return int(self.sql.execute(query).fetchone()[0])

    def users_over(self, size_bytes: int) -> tuple[str, ...]:
        query = "SELECT user FROM shares GROUP BY user HAVING sum(bytes) > ? ORDER BY user"
        return tuple(str(user) for (user,) in self.sql.execute(query, [size_bytes]))

    def set_aside(self, serial: int) -> None:
        """Keeps what is left of a damaged record, which is then lacking."""
        keep = "INSERT INTO damaged SELECT serial, sealed FROM records WHERE serial = ?"
        self.sql.execute(keep, [serial])
        self._discard(serial, serial)

    def _discard(self, first: int, last: int) -> None:
        self.sql.execute(_DROP_SUMMARIES, [first, last])
        for table in "records", "jobs", "readings":
            self.sql.execute(f"DELETE FROM {table} WHERE serial BETWEEN ? AND ?", [first, last])
        self._note_breaks(first, last + 1)

    def expire(self, last: int) -> bool:
        """Deletes some of the records up to this serial. Returns whether there were any."""
        (first,) = self.sql.execute("SELECT min(serial) FROM records").fetchone()
        if first is None or first > last:
            return False
        self._discard(first, last := min(last, first + EXPIRED_A_STEP))
        self.sql.execute("DELETE FROM scripts WHERE serial <= ?", [last])
        self.sql.execute("DELETE FROM shares WHERE last <= ?", [last])
        return True

    def check(self, after: int) -> int:
        """Reads a few records back, and mends their rows. Returns the last serial, or 0."""
        query = "SELECT previous, chain, sealed, summary, jobs.*, serial FROM records"
        query += " LEFT JOIN jobs USING (serial) LEFT JOIN summaries USING (user, serial)"
        query += " WHERE serial > ? ORDER BY records.serial LIMIT ?"  # a reading has no `jobs` row
        serial, found = 0, self.sql.execute(query, [after, CHECKED_A_STEP]).fetchall()
        for previous, chain, sealed, summary, *listed, serial in found:
            if sealed != self.sealed(serial):  # its row is out of order, so it cannot be deleted
                raise DamagedFile
            envelope = records.envelope_of(sealed, serial)
            if envelope.script and not self.script(envelope.script):
                self.sql.execute(_NOTE_SCRIPT, [envelope.script, serial, b""])
                self._replace_script(envelope.script, b"")
            is_whole = (envelope.previous.chain, envelope.link.chain) == (previous, chain)
            if envelope.is_job and isinstance(job := envelope.content(), Job):
                is_whole &= listing(serial, job) == tuple(listed)
                is_whole &= summaries.opened(serial, summary) == summaries.to_keep(job)
            if not is_whole:
                self.put([Record(envelope, sealed, envelope.content())], {})
        self._note_breaks(after + 1, serial)
        query = f"SELECT 1 FROM jobs AS own WHERE serial BETWEEN ? AND ? AND ({_NOT_INDEXED})"
        if self.sql.execute(query, [after + 1, serial]).fetchone():
            raise DamagedFile
        return serial

    def _links_from(self, serial: int) -> list[Link]:
        query = "SELECT serial, chain FROM records WHERE serial <= ? ORDER BY serial DESC LIMIT 1"
        return [Link(*row) for row in self.sql.execute(query, [serial])]

    def _note_breaks(self, first: int, last: int) -> None:
        self.sql.execute("DELETE FROM breaks WHERE serial BETWEEN ? AND ?", [first, last])
        self.sql.execute(_NOTE_BREAKS, [first, last])
