"""Random streams of jobs with segments, on odd sites whose pods, racks and links keep changing."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from hocket.model.api import NewServer, PodSettings, Problem
from hocket.model.cluster import Cluster
from hocket.model.planning import Decision, Start
from hocket.model.spec import JobSpec
from hocket.planner.queueing.promise import Promise
from hocket.scheduler.core.state import commands, pools
from hocket.scheduler.core.state.commands import Refused
from tests.scheduler.pooled_jobs import POOLS, in_segments
from tests.scheduler.queueing.site import Conduct
from tests.scheduler.queueing.test_every_feature import USERS, Everything
from tests.scheduler.sure_room import reach_each_other

MOST_RACKS = 6


class Segments(Everything):
    """Racks are uneven, pods are not runs of racks, and servers' numbers may interleave racks."""

    def _cluster(self) -> Cluster:
        random = self._random
        sizes = random.choice([(4, 4, 4), (5, 1, 3, 6), (7, 7), (3, 2, 1, 1, 5)])
        rack_of = [rack for rack, size in enumerate(sizes) for _ in range(size)]
        if random.random() < 0.5:
            random.shuffle(rack_of)
        flat = Cluster.regular(
            len(sizes),
            max(sizes),
            spines=2,
            routing=random.choice(["hashed", "sprayed", "probed"]),
            hash_known=random.random() < 0.5,
            flows_seen=random.random() < 0.7,
        )
        pools = [0, 1, *random.choices([0, 1], [3, 1], k=len(rack_of) - 2)]
        cluster = replace(flat, rack_of=tuple(rack_of)).with_pools(POOLS, pools)
        pod_of = self._pods_for(len(sizes))
        return cluster.with_pods(pod_of, random.choice([2, 8]), 50.0) if any(pod_of) else cluster

    def _pods_for(self, racks: int) -> tuple[int, ...]:
        drawn = self._random.choices(range(3), k=racks)
        return tuple(map(sorted(set(drawn)).index, drawn))

    def _spec(self) -> JobSpec:
        spec = replace(super()._spec(), sorted_ranks=self._random.random() < 0.2)
        return in_segments(spec, self.site.state.ledger.cluster, self._random)

    def _add_server(self) -> None:
        cluster, random = self.site.state.ledger.cluster, self._random
        rack = random.randrange(min(cluster.racks + 1, MOST_RACKS))
        is_new = cluster.pod_of and rack == cluster.racks
        pod = random.randint(0, cluster.topology.pods) if is_new else None
        self._must(commands.AddServer(NewServer(f"new{cluster.servers}", rack, pod=pod)))
        self.site.hear(cluster.servers)

    def _poison_a_recipe(self) -> None:
        self._add_server()

    def _must(self, command: commands.Command) -> None:
        assert not isinstance(answer := self.site.do(command), Problem), answer

    def _before_commit(self, decision: Decision) -> None:
        """The validator would refuse it, but the planner would only try again."""
        if isinstance(decision, Start):
            state, servers = self.site.state, decision.placement.servers
            segment = state.jobs[decision.job].spec.segment
            assert state.ledger.cluster.keeps_segments(servers, segment), "P16: a segment is split"
            assert reach_each_other(state, servers), "queue: its racks have no path"
        super()._before_commit(decision)


class Recabled(Segments):
    def _submit(self) -> None:
        self._submit_if_it_fits()
        if self._random.random() < 0.15:
            self._random.choice([self._set_pods, self._switch_a_core, self._empty_a_rack])()
            for referee in self.referees.values():
                referee.excuse()

    def _submit_if_it_fits(self) -> None:
        spec, conduct = self._spec(), Conduct(self._random.choice([5, 200, 900, 4000]))
        with suppress(Refused):  # some servers have been removed
            pools.check_fit(self.site.state, spec)
            self.site.submit(spec, conduct, self._random.choice(USERS))

    def _empty_a_rack(self) -> None:
        """Of its idle servers, but for those that are drained now and then."""
        cluster = self.site.state.ledger.cluster
        for server in self._random.choice(cluster.servers_by_rack()):
            if server >= 3 and not self.site.state.servers[server].tasks:
                self.site.do(commands.RemoveServer(server))

    def _set_pods(self) -> None:
        pod_of = self._pods_for(self.site.state.ledger.cluster.racks)
        self._must(commands.SetPods(PodSettings(pod_of, self._random.choice([2, 4]), 50.0)))

    def _switch_a_core(self) -> None:
        """It dies or comes back, for one pod or for all."""
        topology, random = self.site.state.ledger.cluster.topology, self._random
        core, pod = random.randrange(2), random.choice([None, 0, 1])
        gbps = random.choice([0.0, 0.0, None])
        for link in map(topology.link, range(topology.rack_links, topology.links)):
            if link.upper % 2 == core and pod in (None, link.lower):
                self._must(commands.SetLink(link.name, gbps))


@pytest.mark.parametrize("stream", [Segments, Recabled])
@pytest.mark.parametrize("seed", range(5))
def test_no_segment_is_split_and_every_bound_on_waiting_is_kept(stream, seed):
    stream(seed).play()


def test_a_promise_that_counts_servers_and_not_segments_is_caught(monkeypatch):
    monkeypatch.setattr(Promise, "_in_segments", lambda promise, idle, bound_s: idle[:0])
    with pytest.raises(AssertionError, match="P14"):
        for seed in range(100):
            Segments(seed).play()
