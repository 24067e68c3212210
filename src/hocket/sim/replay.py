"""A decision log scored again, loop by loop, with no planner and no short cut."""

from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec
from msgspec import Struct

from hocket.sim.events import Event, Evicted, Failed, Finished, Planned, Started, Stopped
from hocket.sim.json_lines import read_lines
from hocket.sim.playback import BadDecision, Playback
from hocket.sim.score import Score, Spread, score
from hocket.sim.workload import Workload


class Replay(Struct, frozen=True):
    score: Score
    finish_error: Spread  # how far each logged run time is from the replayed one, as a share of it


def read_events(path: Path) -> Iterator[Event]:
    decoder: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)
    return (event for _, event in read_lines(path, decoder))


def replay(
    workload: Workload,
    events: Iterable[Event],
    *,
    seed: int = 0,
    on_progress: Callable[[float], object] = lambda share: None,
) -> Replay:
    """A job holds its slots for as long as the log says, but does no more loops than it has."""
    playback = Playback(workload, seed, stride=1)
    errors: list[float] = []
    for event in events:
        if event.t > workload.to_s:
            break
        if event.t < playback.now_s:
            raise BadDecision(f"the log goes back in time at {event.t} s")
        _run(playback, event.t)
        playback.release_saved()
        if not isinstance(event, Finished):
            playback.apply_faults()
        job = playback.index(event.job)
        if isinstance(event, Started):
            playback.start(job, event.servers, event.checkpoint_s, event.flows or 0)
        elif isinstance(event, Planned):
            playback.replan(job, event.plan)
        elif isinstance(event, Stopped):
            playback.stop(job)
        elif isinstance(event, Evicted):
            playback.evict(job)
        elif isinstance(event, Failed):
            playback.fail(job)
        else:
            playback.finish(job)
            errors.append(_finish_error(playback, job))
        on_progress(event.t / workload.to_s)
    _run(playback, workload.to_s)
    return Replay(score(playback), Spread.of(errors))


def _run(playback: Playback, until_s: float) -> None:
    while playback.run(until_s) is not None:
        pass


def _finish_error(playback: Playback, job: int) -> float:
    """A job that was cut short would have done the rest at the speed it had so far."""
    worth_ms = playback.workload.jobs[job].worth_ms + playback.network.lost_ms(job)
    needed_ms = worth_ms * (playback.network.slowdown(job) or 1.0)
    return abs(playback.looped_s(job) * 1000 / needed_ms - 1)
