"""One simulation, and what it shows of shares, goodput and estimated starts."""

from collections import Counter
from typing import NamedTuple

from hocket.model.usage import FairShare
from hocket.planner.policies import make_planner
from hocket.planner.warm import warm_up
from hocket.sim.playback import Playback
from hocket.sim.simulation import simulate
from hocket.sim.workload import Workload

ASK_S = 3600.0  # how often starts are estimated, in the first half of the window


class Trial(NamedTuple):
    goodput: float
    by_user: Counter[tuple[str, str]]  # milliseconds of an accelerator, by tenant and user
    by_size: Counter[int]  # the same, by the job's accelerators
    trained_by_size: Counter[int]  # how much of that went into training
    waits_s: list[tuple[float, float]]  # as estimated, and as they were

    def share_errors(self, shares: dict[str, int]) -> tuple[float, float, float]:
        """How far the worst tenant and the worst user are from their shares of all usage.

        And how far the worst user is from an equal part of their own tenant's usage.
        """
        used, total, users = Counter[str](), self.by_user.total(), Counter[str]()
        for (tenant, _), own in self.by_user.items():
            used[tenant], users[tenant] = used[tenant] + own, users[tenant] + 1
        due = {tenant: own / sum(shares.values()) for tenant, own in shares.items()}
        each = [(tenant, own) for (tenant, _), own in self.by_user.items()]
        return (
            max(abs(used[tenant] / total - due[tenant]) for tenant in due),
            max(abs(own / total - due[tenant] / users[tenant]) for tenant, own in each),
            max(abs(own / max(1, used[tenant]) - 1 / users[tenant]) for tenant, own in each),
        )

    def goodput_with_sizes_of(self, other: "Trial") -> float:
        """If it had given each size of job as much time as the other, and each had run as well."""
        trained = sum(
            held * (self if self.by_size[size] else other).efficiency(size)
            for size, held in (+other.by_size).items()
        )
        occupancy = self.goodput * self.by_size.total() / self.trained_by_size.total()
        return occupancy * trained / other.by_size.total()

    def efficiency(self, size: int) -> float:
        return self.trained_by_size[size] / self.by_size[size]


def run_trial(workload: Workload, fair_share: FairShare, seed: int) -> Trial:
    warm_up()
    planner = make_planner("hocket", workload.cluster, seed)
    forecasts: dict[float, dict[str, float]] = {}

    def ask(progress: float) -> None:
        now_s, last_s = progress * workload.to_s, next(reversed(forecasts), -ASK_S)
        if max(workload.from_s, last_s + ASK_S) <= now_s <= (workload.from_s + workload.to_s) / 2:
            forecasts[now_s] = planner.forecast({}).starts_s

    result = simulate(workload, planner, seed=seed, fair_share=fair_share, on_progress=ask)
    playback = result.playback
    trial = Trial(result.summary.goodput, Counter(), Counter(), Counter(), [])
    trained_ms = playback.window_total("worth_ms")
    for job, attempts, own_ms in zip(workload.jobs, playback.attempts, trained_ms, strict=True):
        held_s = sum(
            max(0.0, min(each.released_s, workload.to_s) - max(each.started_s, workload.from_s))
            for each in attempts
        )
        trial.by_user[job.tenant, job.user] += round(1000 * job.accelerators * held_s)
        trial.by_size[job.accelerators] += round(1000 * job.accelerators * held_s)
        trial.trained_by_size[job.accelerators] += round(job.accelerators * own_ms)
    for asked_s, starts_s in forecasts.items():
        trial.waits_s.extend(
            (at_s - asked_s, _next_start_s(playback, name, asked_s) - asked_s)
            for name, at_s in starts_s.items()
        )
    return trial


def _next_start_s(playback: Playback, name: str, after_s: float) -> float:
    """The end of the window, for a job that had not started by then."""
    starts_s = (attempt.started_s for attempt in playback.attempts[playback.index(name)])
    return next((at_s for at_s in starts_s if at_s >= after_s), playback.workload.to_s)
