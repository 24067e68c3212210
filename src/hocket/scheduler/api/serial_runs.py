"""Any number of serials, as a bounded number of runs."""

from collections.abc import Collection, Iterable, Iterator, Sequence

from hocket.scheduler.core.state.announcements import Run


def in_turn(runs: Sequence[Run], after: int) -> Iterator[int]:
    """Each serial once, beginning with those after this one."""
    for first, last in runs:
        yield from range(max(first, after + 1), last + 1)
    for first, last in runs:
        yield from range(first, min(last, after) + 1)


def without(runs: Iterable[Run], serials: Collection[int]) -> Iterator[Run]:
    for first, last in runs:
        cuts = sorted(serial for serial in serials if first <= serial <= last)
        for before, after in zip([first - 1, *cuts], [*cuts, last + 1], strict=True):
            if before + 1 < after:
                yield before + 1, after - 1


def joined(runs: Iterable[Run], most: int) -> tuple[Run, ...]:
    """If they are too many, the narrowest gaps are filled, so no serial is ever dropped."""
    runs = sorted(runs)
    gaps = sorted((runs[n][0] - runs[n - 1][1], n) for n in range(1, len(runs)))
    starts = sorted(n for gap, n in gaps[::-1][: most - 1] if gap > 1)
    bounds = zip([0, *starts], [*starts, len(runs)], strict=True)
    return tuple((runs[start][0], runs[end - 1][1]) for start, end in bounds if runs)
