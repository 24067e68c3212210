"""Whatever users declare and hosts report, the planner's decisions are sound and finite."""

import math

from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, precondition, rule
from msgspec.structs import replace

from hocket.model.cluster import Cluster, Routing
from hocket.model.job import Outflows, Pattern, Profile, Report, Request
from hocket.model.mesh import mesh_of
from hocket.model.planning import (
    Fact,
    FlowsMeasured,
    JobMeasured,
    SiteView,
    Start,
)
from tests.planner.driver import Driver, loop
from tests.planner.views import (
    link_at,
    queued,
    saved,
    server_is,
)

RACK_OF = (0, 0, 0, 1, 1, 2, 2, 2, 2, 4, 4, 4, 5, 1)  # uneven, out of order, and rack 3 is empty
POD_OF = (1, 0, 1, 2, 0, 3)  # so pod 2 is empty
LINKS = 6 * 2 * 2
ALL_LINKS = LINKS + 4 * 4 * 2

shares = st.floats(0, 1)
amounts = st.floats(0, 1e14) | st.floats(1, 1000)
profiles = (
    st.none()
    | st.builds(loop, st.floats(480, 520))
    | st.builds(Profile, st.floats(1, 3.6e6), shares, st.floats(0, 1e6), shares)
)
reports = st.builds(Report, st.integers(1, 10**6), amounts, amounts, amounts, amounts, amounts)


class AnyFacts(RuleBasedStateMachine):
    @initialize(
        routing=st.sampled_from(["hashed", "probed", "pinned", "sprayed"]),
        hash_known=st.booleans(),
        has_pods=st.booleans(),
    )
    def build(self, routing: Routing, hash_known: bool, has_pods: bool) -> None:
        cluster = Cluster(RACK_OF, (400.0,) * LINKS, 2, routing=routing, hash_known=hash_known)
        if has_pods:
            cluster = replace(cluster, link_gbps=(400.0,) * ALL_LINKS, pod_of=POD_OF, cores=4)
        self.driver = Driver(cluster)
        self.sizes: dict[str, range] = {}
        self.unusable: set[int] = set()

    def tell(self, *facts: Fact, after_s: float = 0.0) -> None:
        for decision in self.driver.tell(*facts, after_s=after_s):
            if isinstance(decision, Start):
                servers, slots = decision.placement.servers, decision.placement.slots
                assert len(set(servers)) * len(slots) in self.sizes[decision.job]
                assert self.unusable.isdisjoint(servers)
                segment = self.driver.planner.running[decision.job].request.segment
                assert self.driver.cluster.keeps_segments(servers, segment)

    @rule(
        accelerators=st.sampled_from([1, 3, 8, 16, 16, 32, 32, 48]),
        pattern=st.sampled_from([None, "ring", "grid", "all_to_all"]),
        profile=profiles,
        limit_s=st.none() | st.floats(1e-3, 3e7),
        priority=st.integers(0, 1),
    )
    def submit(
        self,
        accelerators: int,
        pattern: Pattern | None,
        profile: Profile | None,
        limit_s: float | None,
        priority: int,
    ) -> None:
        name, stages = str(len(self.sizes)), 2 if pattern == "grid" and accelerators > 8 else 1
        mesh = mesh_of(pattern, accelerators // 8, stages) if pattern and accelerators > 8 else ()
        request = Request(name, accelerators, 0.0, profile, limit_s, priority, mesh=mesh)
        request = replace(request, segment=2 if accelerators > 8 and name[-1] in "147" else 1)
        if accelerators > 16 and pattern != "all_to_all" and name[-1] in "01248":
            request = replace(request, min_accelerators=16, size_step=16)
        self.sizes[name] = request.sizes
        self.tell(queued(replace(request, recipe=name[-1], stoppable=name[-1] != "1")))

    @precondition(lambda self: self.driver.stops)
    @rule()
    def save(self) -> None:
        if job := self.driver.planner.running.get(self.driver.stops.pop().job):
            assert job.request.stoppable
            again = replace(job.request.whole, ran_s=1800.0)
            self.tell(saved(self.driver.view(again.name), again, self.driver.now_s))

    @precondition(lambda self: self.driver.placements)
    @rule(data=st.data())
    def measure_flows(self, data: st.DataObject) -> None:
        name = data.draw(st.sampled_from(list(self.driver.placements)))
        own = self.driver.placements[name].servers
        peers = st.sampled_from(own) | st.integers(0, 99)
        outflows = []
        for source in own:
            sent = data.draw(st.lists(st.tuples(peers, shares, st.integers(-1, 3)), min_size=1))
            outflows.append(Outflows(source, *zip(*sent, strict=True)))  # type: ignore[arg-type]
        self.tell(FlowsMeasured(name, tuple(outflows)))

    @precondition(lambda self: self.sizes)
    @rule(data=st.data())
    def end(self, data: st.DataObject) -> None:
        self.driver.end(data.draw(st.sampled_from(list(self.sizes))))

    @precondition(lambda self: self.driver.placements)
    @rule(data=st.data(), report=reports)
    def measure(self, data: st.DataObject, report: Report) -> None:
        self.tell(JobMeasured(data.draw(st.sampled_from(list(self.driver.placements))), report))

    @rule(after_s=st.floats(-1e4, 1e5))
    def let_time_pass_or_step_back(self, after_s: float) -> None:
        self.tell(after_s=after_s)

    @rule(server=st.integers(0, len(RACK_OF) - 1), usable=st.booleans())
    def change_server(self, server: int, usable: bool) -> None:
        (self.unusable.discard if usable else self.unusable.add)(server)
        self.tell(server_is(server, usable))

    @rule(link=st.integers(0, ALL_LINKS - 1), gbps=st.sampled_from([0.0, 100.0, 400.0]))
    def change_link(self, link: int, gbps: float) -> None:
        self.tell(link_at(link % len(self.driver.cluster.link_gbps), gbps))

    @rule(job=st.none() | st.sampled_from("012"), on=st.booleans())
    def switch_timing(self, job: str | None, on: bool) -> None:
        self.tell(self.driver.view(job, timing=on) if job else SiteView(timing=on))

    @invariant()
    def plans_make_sense(self) -> None:
        for name, plan in self.driver.plans.items():
            assert self.driver.planner.explain(name)
            for pin in plan.pins:
                racks = RACK_OF[pin.source], RACK_OF[pin.destination]
                assert 0 <= pin.spines[0] < self.driver.cluster.topology.paths(*racks)
            if turns := plan.turns:
                assert self.driver.planner.timing_on
                assert self.driver.planner.running[name].request.timing
                assert 0 <= turns.shift_ms <= turns.period_ms < math.inf
                assert 0 <= turns.slip_ms < turns.period_ms

    @invariant()
    def every_waiting_job_has_a_reason(self) -> None:
        assert all(self.driver.planner.explain(job.name) for job in self.driver.planner.queue)


TestAnyFacts = AnyFacts.TestCase
TestAnyFacts.settings = settings(max_examples=60, deadline=None, derandomize=True)
