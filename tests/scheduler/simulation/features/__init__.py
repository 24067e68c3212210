"""The features that the random streams mix. Each file here has one `Feature`, and nothing lists it.

A seed chooses a few, and uses them heavily: on simulated replicas in `simulation.stream`, and on
the bare state machine in `generated`.
"""

import pkgutil
from collections.abc import Iterable
from functools import cache
from importlib import import_module
from random import Random
from typing import TYPE_CHECKING, ClassVar

from hocket.model.cluster import Cluster
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.commands import Command, Decided
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from tests.scheduler.simulation.checks import Referee

if TYPE_CHECKING:
    from tests.scheduler.simulation.stream import Stream


class Feature(Referee):
    """It makes load, and as a referee it checks its own promises."""

    fields: tuple[str, ...] = ()  # of a job's spec, and
    commands: tuple[type, ...] = ()  # kinds of command, that `generated` then draws often
    stage = 9  # features shape a job in this order
    load = 1.0  # the share of the usual number of submissions that fills the site
    actions = 0  # calls of `act`, at random times among the faults
    refusals: tuple[str, ...] = ()  # that a submission may now meet
    # Features that no job can have with this one, and why. They meet by sharing a server.
    apart: ClassVar[dict[str, str]] = {}

    def __init__(self, stream: "Stream") -> None:
        self.stream, self.checks = stream, stream.checks
        self.random, self.chance = stream.random, stream.timeline.chance

    @property
    def name(self) -> str:
        return name_of(type(self))

    @property
    def state(self) -> State:
        return self.checks.truth

    @staticmethod
    def equip(cluster: Cluster) -> Cluster:
        return cluster

    def shape(self, spec: JobSpec) -> JobSpec:
        """A job that is about to be submitted."""
        return spec

    def further_parts(self) -> tuple[JobSpec, ...]:
        """Of the job that was last shaped."""
        return ()

    def act(self) -> None:
        """Something that an operator, a user or a fault does."""

    def pick(self, jobs: Iterable[Job]) -> Job | None:
        """One to act on: mostly one on which only other features bear so far."""
        marks = {job.id: self.stream.meetings.marks(job) for job in jobs}
        weights = [0.2 if self.name in own else 4 ** len(own) for own in marks.values()]
        return self.state.jobs[self.random.choices([*marks], weights)[0]] if marks else None

    def mend(self) -> Iterable[Command]:
        """What lets every job end. It is asked again and again, once the faults are over."""
        return ()

    def acts_on(self, job: Job) -> bool:
        """Whether it bears on a placed job's attempt. To be asked for is seldom enough."""
        return False

    def closed_to(self, job: Job) -> set[int]:
        """Servers on which a waiting job may not start now."""
        return set()

    def allows(self, job: Job, accelerators: int) -> bool:
        """Whether a waiting job may start now with so many."""
        return True

    def waives_latest_starts(self) -> bool:
        return False

    def with_no_firm_start(self) -> set[str]:
        """Waiting jobs whose own latest starts are not judged, though the others' are."""
        return set()


def starts_in(command: Command | None) -> tuple[Start, ...]:
    return (start, *start.others) if (start := start_in(command)) else ()


def start_in(command: Command | None) -> Start | None:
    is_start = isinstance(command, Decided) and isinstance(command.decision, Start)
    return command.decision if is_start else None


def name_of(kind: type[Feature]) -> str:
    return kind.__module__.rpartition(".")[2]


@cache
def features() -> dict[str, type[Feature]]:
    for module in pkgutil.iter_modules(__path__):
        import_module(f"{__name__}.{module.name}")
    return {name_of(kind): kind for kind in sorted(Feature.__subclasses__(), key=name_of)}


def chosen_by(seed: int) -> list[str]:
    random = Random(f"features {seed}")
    return sorted(random.sample(list(features()), random.randint(3, 6)))
