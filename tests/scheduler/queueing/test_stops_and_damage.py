"""The streams of `test_every_feature`, with many stops, or with lost links and shrunken servers."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from hocket.model import fit
from hocket.model.cluster import Cluster
from hocket.model.job import Profile
from hocket.model.messages import Status, TaskStatus
from hocket.model.planning import Decision, Start
from hocket.model.resources import Machine
from hocket.model.spec import JobSpec
from hocket.planner import slots
from hocket.planner.islands import islands_of
from hocket.planner.queueing.fair_share import FairShare
from hocket.planner.stops.rooms import Leaving
from hocket.scheduler.core.state import commands
from tests.scheduler.pooled_jobs import POOLS
from tests.scheduler.queueing.kept_rooms import KeptRooms
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct
from tests.scheduler.queueing.test_every_feature import Everything
from tests.scheduler.queueing.test_shrunken_servers import SHRUNK, WHOLE
from tests.scheduler.sure_room import is_large_enough, reach_each_other


class Stops(Everything):
    """Jobs are long and may be stopped, and quotas are wide enough for them to fill a pool."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._rooms = KeptRooms(self.site)
        self._stoppable, self._unlimited = 0.8, 0.0

    def _submit(self) -> None:
        random, spec = self._random, self._spec()
        spec = replace(spec, time_limit_s=random.choice([HOUR_S, 3 * DAY_S]))
        spec = replace(spec, pattern="all_to_all", declared=Profile(300, 0.8, 400))
        conduct = Conduct(random.choice([300, 2000, 2 * DAY_S]), stubborn=random.random() < 0.2)
        self.site.submit(spec, conduct, random.choice(["alice", "bob", "mallory", "mallory"]))
        self.site.run(random.choice([0.1, 600]))

    def _set_quota(self) -> None:
        for tenant in "default", "vision":
            self.site.do(commands.SetQuota(tenant, self._random.choice([48, 4000, 4000])))

    def _after_round(self) -> None:
        self._rooms.end_round()
        super()._after_round()

    def _before_commit(self, decision: Decision) -> None:
        self._rooms.decided(decision)
        super()._before_commit(decision)


class Moves(Stops):
    """One user fills the cluster, and their jobs across racks are moved as better places open."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._dying = 0.0
        for _ in range(20):
            self._submit_one("mallory", 1)

    def _cluster(self) -> Cluster:
        return Cluster.regular(6, 4, oversubscription=16).with_pools(POOLS, [0] * 20 + [1] * 4)

    def _submit(self) -> None:
        random = self._random
        match random.choice(["small", "across", "across", "large", "cancel", "cancel"]):
            case "small":
                self._submit_one("mallory", 1)
            case "across":
                self._submit_one("mallory", random.randint(2, 4))
            case "large" if len(self.site.state.by_state["queued"]) < 3:
                self._submit_one(random.choice(["alice", "bob"]), random.randint(8, 14))
            case _:
                placed = list(self.site.state.placed())
                for job in random.sample(placed, min(2, len(placed))):
                    self.site.do(commands.Cancel(job.id, "root"))

    def _submit_one(self, user: str, servers: int) -> None:
        spec = JobSpec((user, str(servers)), 8 * servers, declared=Profile(500, 0.5, 400))
        spec = replace(spec, time_limit_s=self._random.choice([2, 3, 7]) * DAY_S, pattern="ring")
        if 1 < servers <= 4:
            spec = replace(spec, stoppable=True, checkpoint="/run")
        self.site.submit(spec, Conduct(DAY_S if user == "mallory" else 600), user)

    def _set_quota(self) -> None:
        self.site.do(commands.SetQuota("default", 4000))


class Damage(Everything):
    """Links go down and come back, and servers lose half of their memory for a while."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._shrunk: int | None = None
        for server in range(self.site.state.ledger.cluster.servers):
            self._resize(server, WHOLE)

    def _spec(self) -> JobSpec:
        spec = super()._spec()
        width = self.site.state.ledger.cluster.pool(spec.pool).accelerators_per_server
        asks = self._shrunk is None and spec.accelerators >= width and self._random.random() < 0.5
        return replace(spec, memory_gib=600) if asks else spec

    def _submit(self) -> None:
        super()._submit()
        if self._random.random() < 0.3:
            self.site.settle()
            self._random.choice([self._switch_a_link, self._switch_a_link, self._shrink])()

    def _switch_a_link(self) -> None:
        ledger = self.site.state.ledger
        link = self._random.randrange(len(ledger.cluster.link_gbps))
        self.site.do(commands.SetLink(link, None if link in ledger.link_gbps else 0.0))
        if link in ledger.link_gbps:
            self._excuse()

    def _shrink(self) -> None:
        if self._shrunk is None:
            self._shrunk = self._random.randrange(3, 12)  # the others may be drained
            self._resize(self._shrunk, SHRUNK)
            self._excuse()
        else:
            self._resize(self._shrunk, WHOLE)
            self._shrunk = None

    def _resize(self, server: int, machine: Machine) -> None:
        tasks = tuple(TaskStatus(t.job, t.attempt) for t in self.site.state.servers[server].tasks)
        for new, old in ("between", "boot"), ("boot", "between"):
            status = Status(new, old, "host", 9000, tasks, machine=machine)
            self.site.do(commands.Reported(server, 0, status))

    def _excuse(self) -> None:
        for referee in self.referees.values():
            referee.excuse()

    def _before_commit(self, decision: Decision) -> None:
        if isinstance(decision, Start):
            state, servers = self.site.state, decision.placement.servers
            job = state.jobs[decision.job]
            assert reach_each_other(state, servers), "queue: its racks share no spine"
            assert all(is_large_enough(state, job, n) for n in servers), "queue: too small"
        super()._before_commit(decision)


@pytest.mark.parametrize(
    ("stream", "seed"), [(Stops, 0), (Stops, 4), (Moves, 57), (Moves, 92), (Damage, 0), (Damage, 1)]
)
def test_jobs_that_fit_start_and_no_stop_is_for_nothing(
    stream: type[Everything], seed: int
) -> None:
    stream(seed).play()


def keep_a_room_whatever_the_save_limit(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Leaving, "killed_s", property(lambda leaving: leaving.since_s))


def have_a_job_with_a_room_give_way(patch: pytest.MonkeyPatch) -> None:
    admit = FairShare.admit
    patch.setattr(FairShare, "admit", lambda share, jobs, _, *rest: admit(share, jobs, (), *rest))


def take_any_racks_with_a_link_to_reach_each_other(patch: pytest.MonkeyPatch) -> None:
    def by_each_rack_alone(link_down, *others) -> object:
        is_cut_off = link_down.all(axis=1).any(axis=1)
        return islands_of(link_down & is_cut_off[:, None, None], *others)

    patch.setattr(slots, "islands_of", by_each_rack_alone)


def know_no_sizes(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(fit, "depends_on", lambda job, basis: False)


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("plant", "stream", "likely_seed"),
    [
        (keep_a_room_whatever_the_save_limit, Stops, 4),
        (have_a_job_with_a_room_give_way, Moves, 57),
        (take_any_racks_with_a_link_to_reach_each_other, Damage, 1),
        (know_no_sizes, Damage, 0),
    ],
)
def test_a_bug_that_is_put_back_is_caught(
    plant: Callable[[pytest.MonkeyPatch], None],
    stream: type[Everything],
    likely_seed: int,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    plant(monkeypatch)
    with pytest.raises(AssertionError, match=r"P14|queue"):
        for seed in range(likely_seed, likely_seed + 400):
            stream(seed).play()
