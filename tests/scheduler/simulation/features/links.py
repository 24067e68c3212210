"""Links between racks that an operator reports as slow or down, or that probes find to be."""

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.scheduler.core.state.commands import HashAgain, LeaveLinks, LinkFound, SetLink
from tests.scheduler.simulation.features import Feature


class Links(Feature):
    commands, actions = (SetLink, LinkFound, LeaveLinks, HashAgain), 20
    stage = 0

    @staticmethod
    def equip(cluster):
        """With small racks, so that most gangs cross a link."""
        small_racks = Cluster.regular(6, 2, spines=2, routing="probed", hash_known=False)
        return replace(small_racks, min_run_s=cluster.min_run_s, max_delay_s=cluster.max_delay_s)

    def act(self):
        stream, random, cluster = self.stream, self.random, self.stream.cluster
        rack, spine = random.randrange(cluster.racks), random.randrange(cluster.spines)
        if self.chance(0.7):
            stream.propose(
                SetLink(cluster.uplink(rack, spine), random.choice([None, 0.0, 0.0, 10.0]))
            )
            return
        cable = cluster.topology.link(cluster.uplink(rack, spine))._replace(direction=0)
        stream.propose(LinkFound(cable, 20.0, random.choice([0.0, 0.6])))
        for job in filter(self._spans_racks, self.state.placed()):
            moves = LeaveLinks(job.id, job.attempt, (cable,)), HashAgain(job.id, job.attempt, 9)
            stream.loop.call_later(0.2, stream.propose, random.choice(moves))

    def mend(self):
        return [SetLink(link, None) for link in self.state.ledger.changed_gbps()]

    def _spans_racks(self, job):
        return len(self.stream.cluster.racks_of(job.placement.servers)) > 1

    def acts_on(self, job):
        cluster = self.stream.cluster
        harmed = {cluster.topology.link(link).lower for link in self.state.ledger.changed_gbps()}
        return self._spans_racks(job) and not harmed.isdisjoint(
            cluster.racks_of(job.placement.servers)
        )

    def waives_latest_starts(self):
        return bool(self.state.ledger.changed_gbps())
