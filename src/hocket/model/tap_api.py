"""The tap as a site controls it: the trials that prove it, and two switches."""

from typing import Annotated

from msgspec import Meta, Struct

from hocket.model.api import Input
from hocket.model.spec import Line
from hocket.model.tap import Tap

MOST_TRIALS = 32

Library = Annotated[str, Meta(pattern=r"^(gloo|[0-9]{1,2}\.[0-9]{1,2}\.[0-9]{1,2})$(?!\n)")]


class TapTrial(Input, frozen=True):
    """What one job showed when it ran plain, watched and held."""

    library: Library
    faults: Annotated[tuple[Line, ...], Meta(max_length=8)] = ()  # none: it has passed
    job: Line = ""


class TapSwitches(Input, frozen=True):
    """One that is left out stays as it is."""

    watching: bool | None = None
    holding: bool | None = None


class RecordedTrial(Struct, frozen=True, gc=False):
    trial: TapTrial
    at_s: float
    by: str


class SiteTap(Struct, frozen=True, gc=False):
    # Watching lets the planner place unmodified jobs by their traffic, which won 1.5 points of
    # goodput on simulated sites whose network matters. It does nothing until a trial has passed,
    # since a profiler runs inside the job and could crash it. Run `hocket doctor --nccl` once for
    # each version of NCCL. See journal/a-tap-in-nccl.md.
    watching: bool = True
    # Holding makes such jobs take turns, as `take_turns` does. It is off because only a GPU can
    # show what a waiting kernel costs a real model. Turn it on if `hocket links` shows jobs that
    # slow each other on shared links. See journal/a-tap-in-nccl.md.
    holding: bool = False
    trials: tuple[RecordedTrial, ...] = ()  # the latest for each library, oldest first

    @property
    def proved(self) -> tuple[str, ...]:
        return tuple(each.trial.library for each in self.trials if not each.trial.faults)

    @property
    def in_words(self) -> str:
        if not self.proved:
            return "No job is tapped, since no trial has passed; run `hocket doctor --nccl`."
        if not self.watching:
            return "No job that starts from now on is tapped; `hocket tap watch` changes that."
        return f"Jobs that start from now on are {Tap(self.proved, self.holding).in_words}."
