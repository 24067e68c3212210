"""The questions that a whole history answers. Every call here blocks."""

import json
import re
from bisect import bisect_left
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import islice
from typing import Any

from msgspec.structs import replace

from hocket.model.api import STATES_NAMED, JobQuery, JobSummary
from hocket.model.arrays import id_order, split_id
from hocket.model.parts import split_label
from hocket.scheduler.core.state import elements, scripts
from hocket.scheduler.core.state.commands import Recounted
from hocket.scheduler.core.state.history_marks import Reading
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.history import records, summaries
from hocket.scheduler.history.database import BLOCK_JOBS, Database, state_bits
from hocket.scheduler.history.records import DamagedFile, DamagedRecord, Span
from hocket.scheduler.replication.peers import Page

RECOUNTED = 2_000  # records at a time

Place = tuple[int, int]  # a job's number and element
_NUMBER = re.compile("[1-9][0-9]{0,17}")
_NUMBERS = range(10**18)


def place_of(job_id: str) -> Place | None:
    """None if no job could have this id."""
    number, index = split_id(job_id)
    return (int(number), -1 if index is None else index) if _NUMBER.fullmatch(number) else None


def _place_before(job_id: str) -> Place:
    """The jobs that sort before this text are those before this place."""
    order = id_order(job_id)
    return place_of(job_id) or (bisect_left(_NUMBERS, order, key=lambda n: id_order(str(n))), -1)


class Queries:
    def __init__(self, database: Database, span: Span) -> None:
        self._database, self._sql = database, database.sql
        # The + keeps SQLite from scanning by serial, where an index would serve.
        self._counts = f"+serial BETWEEN {span.expired + 1} AND {span.head.serial}" + "".join(
            f" AND +serial NOT BETWEEN {rest.serial + 1} AND {last}"
            for last, rest in span.holes.items()
        )

    def job(self, job_id: str) -> Job | None:
        """With its script, unless that is damaged. An unmade element has its array's record."""
        if (place := place_of(job_id)) is None:
            return None
        if job := self._only("by_number", "number = ? AND element = ?", place):
            return job
        array = self.job(str(place[0])) if place[1] >= 0 else None
        return array and elements.unmade_of(array, job_id)

    def record(self, serial: int) -> Page | None:
        """With its script. None if it has expired, or was given up."""
        query = f"SELECT 1 FROM (SELECT ? AS serial) WHERE {self._counts}"
        if not self._sql.execute(query, [serial]).fetchone():
            return None
        name = self._envelope(serial).script
        scripts = {name: self._database.script(name)} if name else {}
        return Page([self._database.sealed(serial)], scripts)

    def made_by(self, user: str, key: str) -> Job | None:
        return self._only("by_key", "element < 0 AND key = ? AND user = ?", [key, user])

    def jobs(
        self, query: JobQuery, pools: Sequence[str], arrays: Collection[str]
    ) -> list[Job | JobSummary]:
        """The newest that match, and one more than the limit: bare summaries, or else records.

        `pools` are the ways to name the query's pool. `arrays` are those in the state that have the
        query's name, whose elements are not listed apart.
        """
        serials = list(islice(self._serials(query, pools, arrays), query.limit + 1))
        is_bare = not (query.nodes or query.runs)
        kept = self._summaries(query.user, serials) if query.user and is_bare else {}
        select = "SELECT serial, sealed FROM records"
        select += " WHERE serial IN (SELECT value FROM json_each(?))"
        others = json.dumps([serial for serial in serials if not kept.get(serial)])
        sealed = dict(self._sql.execute(select, [others]))  # in the order of the disk
        found = [
            kept.get(serial) or _job_in(records.envelope_of(sealed.get(serial), serial))
            for serial in serials
        ]
        if query.user and any(job.user != query.user for job in found):
            raise DamagedFile
        return found

    def _summaries(self, user: str, serials: Sequence[int]) -> dict[int, JobSummary | None]:
        select = "SELECT serial, summary FROM summaries"
        select += " WHERE user = ? AND serial IN (SELECT value FROM json_each(?))"
        stored = dict(self._sql.execute(select, [user, json.dumps(serials)]))
        return {serial: summaries.opened(serial, stored.get(serial)) for serial in serials}

    def recount(self, last: int) -> Recounted:
        """Of some records up to this one."""
        first = max(1, last - RECOUNTED + 1)
        select = f"SELECT serial FROM jobs WHERE serial BETWEEN ? AND ? AND {self._counts}"
        select += " AND +element < 0 AND states & ?"
        rows = self._sql.execute(select, [first, last, state_bits(["cancelled"])]).fetchall()
        arrays = {serial: _job_in(self._envelope(serial)).array for (serial,) in rows}
        return Recounted(first, last, {n: it.dropped_count for n, it in arrays.items() if it})

    def dates_of_readings(self) -> dict[int, float]:
        """By serial."""
        query = (
            f"SELECT serial, at_s FROM readings {{0}} WHERE {self._counts} ORDER BY at_s, serial"
        )
        return dict(self._agreed(query, [], "readings_by_date"))

    def reading(self, serial: int) -> Reading:
        if not isinstance(reading := self._envelope(serial).content(), Reading):
            raise DamagedRecord(serial)
        return reading

    def _serials(
        self, query: JobQuery, pools: Sequence[str], arrays: Collection[str]
    ) -> Iterator[int]:
        first, before = self._bounds(query)
        index, terms, values = _filters(query, pools)
        where = " AND ".join(["number >= ?", "(number, element) < (?, ?)", *terms])
        where += " ORDER BY number DESC, element DESC"
        while True:
            for serial, number, element in self._select(index, where, [first, *before, *values]):
                stands_alone = element < 0 or query.array
                if not stands_alone and (str(number) in arrays or self._is(number, query.name)):
                    before = number, 0  # past all of that array's elements
                    break
                yield serial
            else:
                return

    def _bounds(self, query: JobQuery) -> tuple[int, Place]:
        """The first number that could match, and the place before which all do."""
        first, befores = 0, [(_NUMBERS.stop, -1)]
        if query.before:
            befores.append(_place_before(query.before))
        if query.array:
            first = int(query.array)
            befores.append((first + 1, -1))
        elif query.since_s is not None or query.until_s is not None:
            where = "finished_s >= coalesce(?1, -9e999) AND submitted_s < coalesce(?2, 9e999)"
            block = f"SELECT block FROM blocks {{0}} WHERE {where} ORDER BY block"
            select = f"SELECT ({block} LIMIT 1), ({block} DESC LIMIT 1)"
            ((low, high),) = self._agreed(select, [query.since_s, query.until_s], "blocks_twin")
            first = BLOCK_JOBS * (low or 0)
            befores.append((0 if high is None else BLOCK_JOBS * (high + 1), -1))
        return first, min(befores)

    def _only(self, index: str, where: str, values: Sequence[object]) -> Job | None:
        query = f"SELECT serial FROM jobs {{0}} WHERE {self._counts} AND {where}"
        found = self._agreed(query, values, index, f"{index}_twin")
        return self._job(found[0][0]) if found else None

    def _agreed(
        self, query: str, values: Sequence[object], index: str, twin: str | None = None
    ) -> list[Any]:
        """The rows that an index and its twin both give. By default the twin is the table."""
        ways = (f"INDEXED BY {name}" if name else "NOT INDEXED" for name in (index, twin))
        found, again = (self._sql.execute(query.format(way), values).fetchall() for way in ways)
        if found != again:
            raise DamagedFile
        return found

    def _is(self, number: int, name: str | None) -> bool:
        where = "number = ? AND element = -1 AND name = ?"
        return any(self._select("by_number", where, [number, name]))

    def _select(
        self, index: str, where: str, values: Sequence[object]
    ) -> Iterable[tuple[int, int, int]]:
        select = f"SELECT serial, number, element FROM jobs INDEXED BY {index}"
        return self._sql.execute(f"{select} WHERE {self._counts} AND {where}", values)

    def _envelope(self, serial: int) -> records.Envelope:
        return records.envelope_of(self._database.sealed(serial), serial)

    def _job(self, serial: int) -> Job:
        job = _job_in(envelope := self._envelope(serial))
        return with_script(job, self._database.script(envelope.script)) if envelope.script else job


def with_script(job: Job, sealed: bytes) -> Job:
    if not sealed:
        return job
    return replace(job, stored_spec=scripts.joined(job.spec, records.unsealed(sealed)))


def _job_in(envelope: records.Envelope) -> Job:
    if not isinstance(job := envelope.content(), Job):
        raise DamagedRecord(envelope.link.serial)
    return job


def _filters(query: JobQuery, pools: Sequence[str]) -> tuple[str, list[str], list[object]]:
    """The best index, and the conditions with their values."""
    if query.array:
        index, kind = "by_number", "element >= 0"
    elif query.key:
        index, kind = "by_key", "element < 0"
    elif query.name:
        index, kind = "by_name", "TRUE"
    else:
        index, kind = "by_user" if query.user else "by_number", "element < 0"
    given: dict[str, object] = {
        "states & ?": query.state and state_bits(STATES_NAMED[query.state]),
        "user = ?": query.user,
        "key = ?": query.key,
        "name = ?": query.name,
        "tenant = ?": query.tenant,
        "pool IN (SELECT value FROM json_each(?))": query.pool and json.dumps(pools),
        "finished_s >= ?": query.since_s,
        "submitted_s < ?": query.until_s,
    }
    terms = [term for term, value in given.items() if value is not None]
    values = [given[term] for term in terms]
    if query.search:
        terms.append("(instr(text, ?) OR (number = ? AND element = ?))")
        values += [query.search.lower(), *(place_of(split_label(query.search)[0]) or (0, 0))]
    return index, [kind, *terms], values
