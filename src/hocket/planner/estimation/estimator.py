"""What to believe about a job: what it was measured to do, was declared to, or its recipe did."""

import math
from dataclasses import dataclass, field
from statistics import median

import numpy as np
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.flows import recognise
from hocket.model.job import Outflows, Profile, Report, Request, SeenPattern, SeenRun
from hocket.model.planning import RecipeLearned, Source
from hocket.planner.compiled import Floats
from hocket.planner.estimation.profiles import LEAST_JITTER, Learner, usual_profile
from hocket.planner.estimation.recent import Recent
from hocket.planner.estimation.recipes import Recipes, code_of
from hocket.planner.estimation.run_times import RunTimes, expected_left_s
from hocket.planner.network.features import RING, Features
from hocket.planner.timing.payoff import Payoff

FIRST_SAVE_S, FIRST_LOAD_S = 60.0, 180.0
CAUTIOUS = 0.75  # a job that was never seen is taken to send faster than this share of jobs
SATURATED = 0.85  # of what its links allow


@dataclass(slots=True)
class Measured:
    """What has been seen of one job, over all its attempts."""

    learner: Learner
    profile: Profile | None = None
    pattern: int | None = None
    payoff: Payoff = field(default_factory=Payoff)
    outflows: dict[int, Outflows] = field(default_factory=dict)  # of this attempt, by server
    save_s: float | None = None
    load_s: float | None = None


class Estimator:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.recipes, self.run_times = Recipes(), RunTimes()
        self.may_time = True
        self._jobs: dict[str, Measured] = {}
        self._usual = usual_profile(cluster)
        self._profiles = Recent[Profile]()
        self._saves_s, self._loads_s = Recent[float](), Recent[float]()
        self._usual_save_s, self._usual_load_s = FIRST_SAVE_S, FIRST_LOAD_S

    def features(self, request: Request, age_s: float = 0.0) -> Features:
        """`age_s` is how long the present attempt has run."""
        servers = self._cluster.servers_for(request.accelerators)
        profile, source = self.profile(request)
        patterns = self.patterns(request)[0] if servers > 2 else {RING: 1.0}
        samples_s = self.samples_s(request)
        return Features(
            servers=servers,
            patterns=np.array(list(patterns)),
            chances=np.array(list(patterns.values())),
            rows=1,
            loop_ms=float(profile.iteration_ms),
            burst_ms=max(1e-3, float(profile.burst_ms)),
            gbps=max(1e-9, min(float(profile.gbps), 10 * self._cluster.server_gbps)),
            jitter=max(LEAST_JITTER, float(profile.jitter)),
            may_time=source != "guess" and self.may_be_timed(request),
            gated=profile.gated,
            run_s=expected_left_s(samples_s, float(request.ran_s + age_s)),
            confidence=max(0.0, 1 - math.log(samples_s[-3] / samples_s[2]) / 2),
            overlaps=profile.overlaps,
        )

    def profile(self, request: Request) -> tuple[Profile, Source]:
        measured = self._jobs.get(request.name)
        if measured and measured.profile:
            return measured.profile, "measured"
        if request.declared:
            return request.declared, "declared"
        remembered = self.recipes.of(request).profile
        if remembered:
            return remembered, "remembered"
        return self.recipes.habitual_profile(request) or self._usual, "guess"

    def patterns(self, request: Request) -> tuple[dict[int, float], Source]:
        measured = self._jobs.get(request.name)
        if measured and measured.pattern is not None:
            return {measured.pattern: 1.0}, "measured"
        if request.pattern:
            return {code_of(request.pattern, request.stages): 1.0}, "declared"
        servers = self._cluster.servers_for(request.accelerators)
        patterns = self.recipes.patterns(request, servers) if servers > 2 else {RING: 1.0}
        return patterns, "remembered" if self.recipes.of(request).patterns else "guess"

    def may_be_timed(self, request: Request) -> bool:
        """Unless it has been seen to gain nothing by its turns."""
        measured = self._jobs.get(request.name)
        able = measured is None or not measured.payoff.is_resting
        return able and self.may_time and request.timing

    def payoff(self, request: Request) -> Payoff:
        return self._measured(request).payoff

    def samples_s(self, request: Request) -> Floats:
        return self.run_times.samples_s(
            request, self.recipes.habit_of(request).runs, self.recipes.of(request).runs
        )

    def stop_s(self, request: Request) -> float:
        """How long a job takes to save a checkpoint and load it again."""
        measured, recipe = self._jobs.get(request.name), self.recipes.of(request)
        save_s = (measured and measured.save_s) or recipe.save_s or self._usual_save_s
        return save_s + ((measured and measured.load_s) or recipe.load_s or self._usual_load_s)

    def review(self, ages_s: Floats) -> None:
        """Work out again what is usual at this site."""
        self.run_times.review(ages_s)
        self._usual_save_s = median(self._saves_s.of_site() or [FIRST_SAVE_S])
        self._usual_load_s = median(self._loads_s.of_site() or [FIRST_LOAD_S])
        if profiles := self._profiles.of_site():
            self._usual = Profile(
                iteration_ms=median(profile.iteration_ms for profile in profiles),
                comm_fraction=median(profile.comm_fraction for profile in profiles),
                gbps=float(np.quantile([profile.gbps for profile in profiles], CAUTIOUS)),
            )

    def recall(self, learned: RecipeLearned) -> None:
        self.recipes.recall(learned.user, learned.recipe, learned.stats)
        for run in learned.stats.runs:
            self.run_times.recent.add(learned.user, run)
        if learned.stats.profile:
            self._profiles.add(learned.user, learned.stats.profile)

    def adopt(self, request: Request, profile: Profile | None) -> None:
        if profile and profile != request.declared:
            self._measured(request).profile = profile

    def learn_profile(
        self,
        request: Request,
        report: Report,
        known: Profile | None,
        hindrance: float,
        most_gbps: float,
    ) -> Profile | None:
        """A new profile, if the known one is now shown to be wrong.

        `most_gbps` is the most that the job's links let each server send. One that reaches it
        would probably send faster elsewhere, so it is given the rate that was expected of it.
        """
        measured = self._measured(request)
        if profile := measured.learner.learn(report, known, hindrance):
            expected = self.profile(request)[0]
            if profile.gbps > SATURATED * most_gbps:
                profile = _at_rate(profile, max(profile.gbps, expected.gbps))
            elif measured.profile is None and self.recipes.of(request).profile is None:
                self._profiles.add(request.owner, profile)
            measured.profile = profile
            self.recipes.add_profile(request, profile)
        return profile

    def learn_flows(
        self, request: Request, servers: tuple[int, ...], outflows: tuple[Outflows, ...]
    ) -> list[Outflows]:
        """Returns all that is known of the job's flows."""
        measured, own = self._measured(request), set(servers)
        measured.outflows.update((each.source, each) for each in outflows if each.source in own)
        if len(servers) > 2 and (found := recognise(servers, measured.outflows.values())):
            if measured.pattern is None:
                self.recipes.add_pattern(request, SeenPattern(len(servers), *found))
            measured.pattern = code_of(*found)
        return list(measured.outflows.values())

    def learn_run(self, request: Request, run_s: float) -> None:
        run = SeenRun(max(1.0, run_s), request.time_limit_s)
        self.run_times.recent.add(request.owner, run)
        self.recipes.add_run(request, run)

    def learn_save(self, request: Request, save_s: float) -> None:
        """The job has left its servers, and will run again."""
        measured, save_s = self._measured(request), max(1.0, save_s)
        measured.save_s, measured.outflows = save_s, {}
        measured.learner, measured.payoff = Learner(self._usual.gbps), Payoff()
        self._saves_s.add(request.owner, save_s)
        self.recipes.update(request, save_s=save_s)

    def learn_load(self, request: Request, load_s: float) -> None:
        self._measured(request).load_s = load_s = max(1.0, load_s)
        self._loads_s.add(request.owner, load_s)
        self.recipes.update(request, load_s=load_s)

    def forget(self, name: str) -> None:
        self._jobs.pop(name, None)

    def _measured(self, request: Request) -> Measured:
        if request.name not in self._jobs:
            self._jobs[request.name] = Measured(Learner(self._usual.gbps))
        return self._jobs[request.name]


def _at_rate(profile: Profile, gbps: float) -> Profile:
    """The same bytes, sent at another rate."""
    burst_ms = profile.burst_ms * profile.gbps / gbps
    loop_ms = profile.compute_ms + burst_ms
    jitter = profile.jitter * profile.iteration_ms / loop_ms
    return replace(
        profile, iteration_ms=loop_ms, comm_fraction=burst_ms / loop_ms, gbps=gbps, jitter=jitter
    )
