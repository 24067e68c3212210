"""The rows that `squeue` shows. That of a placed job is made once for each change to the job."""

import asyncio
from collections.abc import Iterable, Iterator

from msgspec.structs import astuple, replace

from hocket.model.api import PENDING
from hocket.model.arrays import Indices, element_id
from hocket.model.listings import JobRow
from hocket.scheduler.api.indexes.index import Index
from hocket.scheduler.api.job_summaries import holds_of, summary
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.job import PLACED, Job
from hocket.scheduler.core.state.state import Changes, State

MOST_CHARGED = 10  # so few rows are not worth a task

_Span = tuple[int, int]  # of indices: the first and the last


class Rows(Index[str]):
    """It holds no stale row, so it need not be current to be read."""

    def of(self, job: Job, only_pending: bool, name: str | None) -> Iterator[JobRow]:
        """Of an unfinished job or array. It is the state's present record."""
        if not job.array:
            if (name is None or name == job.spec.name) and not (only_pending and job.is_placed):
                yield self._row(job)
            return
        yield from (row for row in _waiting(self.state, job) if name in (None, row.name))
        for element in () if only_pending else elements.made(self.state, job, PLACED):
            yield from self.of(element, only_pending, name)

    async def make(self, job_ids: Iterable[str]) -> None:
        """All readers share a placed job's row, so it is made in a task that is charged to none."""

        async def make_them() -> None:
            for job in lacking:
                if self.state.jobs.get(job.id) is job:
                    self._row(job)

        jobs = (self.state.jobs.get(it) for it in job_ids if it not in self._rows)
        if len(lacking := [job for job in jobs if job and job.is_placed]) > MOST_CHARGED:
            await asyncio.create_task(make_them())

    def kept(self, job_id: str) -> JobRow | None:
        return self._rows.get(job_id) if self._of is self.state else None

    def _row(self, job: Job) -> JobRow:
        if not (row := self.kept(job.id)):
            row = _row_of(self.state, job)
            if job.is_placed and self._of is self.state:
                self._rows[job.id] = row
        return row

    def _begin(self) -> Iterable[str]:
        self._rows: dict[str, JobRow] = {}
        self._pools = self.state.ledger.cluster.pools
        return (job for name in PLACED for job in self.state.by_state[name])

    def _touched(self, changes: Changes) -> Iterable[str] | None:
        state = self.state
        for number, old in changes.replaced_servers.items():
            if old.address != state.servers[number].address and (old.address or old.tasks):
                return None  # even a job that has left it still names it
        if self._pools != state.ledger.cluster.pools:
            return None
        for job_id in changes.replaced:
            self._rows.pop(job_id, None)
        return (job for job in changes.replaced if any(job in state.by_state[it] for it in PLACED))

    def _renew(self, part: str) -> None:
        if (job := self.state.jobs.get(part)) and job.is_placed and part not in self._rows:
            self._rows[part] = _row_of(self.state, job)
            self._spend(2 + job.latest.width // 4)


def _row_of(state: State, job: Job) -> JobRow:
    return JobRow(*astuple(summary(state, job, with_nodes=True)))


def _waiting(state: State, array: Job) -> Iterator[JobRow]:
    unmade, by_state = array.progress.unmade, state.arrays[array.id].by_state
    parts = [(index, [(index, index)]) for name in PENDING for index in by_state[name]]
    parts += [(unmade.first, _spans(unmade))] if unmade.count else []
    rows: dict[tuple[object, ...], tuple[Job, list[_Span]]] = {}
    for first, spans in sorted(parts):
        job = elements.shown(state, element_id(array.id, first))
        look = holds_of(state, job), job.spec.name, job.time_left_s, job.spec.priority
        rows.setdefault(look, (job, []))[1].extend(spans)
    limit = f"%{most}" if (most := elements.limit_of(array)) else ""
    for job, spans in rows.values():
        row, text = _row_of(state, job), _as_text(sorted(spans))
        yield row if text.isdigit() else replace(row, job=f"{array.id}_[{text}{limit}]")


def _spans(indices: Indices) -> list[_Span]:
    return [
        span
        for first, last, step in indices.spans
        for span in (
            [(first, last)] if step == 1 else ((n, n) for n in range(first, last + 1, step))
        )
    ]


def _as_text(spans: Iterable[_Span]) -> str:
    joined: list[_Span] = []
    for first, last in spans:
        joined.append((joined.pop()[0] if joined and joined[-1][1] == first - 1 else first, last))
    return ",".join(str(first) if first == last else f"{first}-{last}" for first, last in joined)
