"""Counts where features meet: on one attempt, or on one server if no job can have both."""

from collections import Counter, defaultdict
from itertools import combinations, permutations

from hocket.scheduler.core.state.job import Job
from tests.scheduler.simulation.checks import Checks, Referee
from tests.scheduler.simulation.features import Feature


def pair(one: str, other: str) -> str:
    return " with ".join(sorted([one, other]))


class Meetings(Referee):
    def __init__(self, checks: Checks) -> None:
        self._checks = checks
        self.features: list[Feature] = []
        self._marks = defaultdict[tuple[str, int], set[str]](set)  # by attempt
        self._neighbours = set()  # a CPU job's attempt, say, and one that shared a server with it

    def note(self, feature: str, job: Job) -> None:
        """The feature bears on the job's latest attempt."""
        self.marks(job).add(feature)

    def marks(self, job: Job) -> set[str]:
        return self._marks[job.id, job.attempt]

    def after(self, command, result) -> None:
        state = self._checks.truth
        for job in state.placed():
            for feature in self.features:
                if feature.name not in self.marks(job) and feature.acts_on(job):
                    self.note(feature.name, job)
        for server in state.servers:
            self._neighbours.update(permutations(((it.job, it.attempt) for it in server.tasks), 2))

    def counts(self) -> Counter[str]:
        """An attempt counts once for each pair."""
        marks = self._marks
        met = {(pair(*two), it) for it, own in marks.items() for two in combinations(own, 2)}
        for feature in self.features:
            for one, other in self._neighbours:
                if feature.name in marks[one]:
                    met.update(
                        (pair(feature.name, it), other) for it in marks[other] & {*feature.apart}
                    )
        return Counter(name for name, _ in met)
