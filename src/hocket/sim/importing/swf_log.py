"""Reading the Standard Workload Format."""

from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from hocket.sim.importing import cells
from hocket.sim.importing.rows import Log, LoggedJob, Run, collect


def read_swf(path: Path, lines: Sequence[str]) -> Log:
    ends_s: dict[str, float] = {}
    return collect(path, _rows(lines), lambda row: _run(row, ends_s), "processor")


def _rows(lines: Sequence[str]) -> Iterator[tuple[int, dict[str, str]]]:
    for number, line in enumerate(lines, 1):
        if fields := line.partition(";")[0].split():
            yield number, {f"field {place}": text for place, text in enumerate(fields, 1)}


def _run(row: dict[str, str], ends_s: dict[str, float]) -> Run | str:
    """`ends_s` has the end of each earlier job, since this one may have had to wait for it."""

    def value(place: int, read: Callable[[str], float] = cells.number) -> float | None:
        text = row[f"field {place}"]
        return None if cells.number(text) < 0 else read(text)

    def name(kind: str, place: int) -> str:
        return "" if value(place) is None else kind + row[f"field {place}"]

    if row.get("field 11") in ("2", "3", "4"):
        return "parts of a job that has a row of its own"
    if (submit_s := value(2, cells.moment_s)) is None:
        return "with no time of submission"
    run_s, wait_s = value(4, cells.span_s) or 0.0, value(3, cells.span_s)
    start_s = submit_s + (wait_s or 0.0)
    eligible_s = min(start_s, max(submit_s, ends_s.get(row.get("field 17", ""), 0.0)))
    job = LoggedJob(
        submit_s=eligible_s,
        run_s=run_s,
        accelerators=value(5, cells.size) or value(8, cells.size) or 0.0,
        wait_s=None if wait_s is None else start_s - eligible_s,
        time_limit_s=cells.limit_s(row["field 9"]),
        user=name("user", 12),
        tenant=name("group", 13),
        recipe=name("program", 14),
    )
    if (job_id := row["field 1"]) == "-1":
        return Run(job)
    ends_s[job_id] = start_s + run_s
    return Run(job, (job_id, start_s))
