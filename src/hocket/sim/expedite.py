"""Slurm's `--requeue=expedite`: a failed job keeps its sound servers, and takes the first idle."""

from itertools import chain

from hocket.model.cluster import Cluster
from hocket.model.planning import Decision, Ended
from hocket.planner.planner import TICK_S, Job
from hocket.planner.policies.baselines import BestFit
from hocket.planner.policies.switches import Switches, Tidy

KEEP_S = 600.0


class ExpeditedBestFit(BestFit):
    def __init__(self, cluster: Cluster, *settings: float) -> None:
        super().__init__(cluster, *settings)
        self._failed: dict[str, tuple[list[int], float]] = {}  # the servers kept, and until when

    def _end(self, job: Job, ended: Ended | None) -> None:
        servers = list(job.placement.servers)
        if ended and ended.how in ("failed", "broken") and len(servers) > 1:
            self._failed[job.request.name] = servers, ended.stopping_s + KEEP_S
            self._set_kept(servers, True)
        super()._end(job, ended)

    def _for_owners(self, now_s: float) -> list[Decision]:
        starts: list[Decision] = []
        for name, (servers, until_s) in list(self._failed.items()):
            self._replace_lost(servers)
            is_whole = self.slots.are_usable(servers) and self._is_unsplit(name, servers)
            if is_whole or now_s + TICK_S > until_s:
                self._set_kept(self._failed.pop(name)[0], False)
            if is_whole and (request := self.queue.get(name)):
                request = request.up_to(len(servers) * self.slots.width)
                starts.append(self._start_on(request, servers, now_s))
        return starts + super()._for_owners(now_s)

    def _is_unsplit(self, name: str, servers: list[int]) -> bool:
        request = self.queue.get(name)
        return not request or self.cluster.keeps_segments(servers, request.segment)

    def _replace_lost(self, servers: list[int]) -> None:
        slots = self.slots
        for rank, old in enumerate(servers):
            if slots.idle_servers and not slots.are_usable([old]):
                servers[rank] = next(chain(slots.idle[self.cluster.rack_of[old]], *slots.idle))
                slots.set_kept(old, False)
                slots.set_kept(servers[rank], True)

    def _set_kept(self, servers: list[int], kept: bool) -> None:
        for server in servers:
            self.slots.set_kept(server, kept)


class ExpeditedSwitches(ExpeditedBestFit, Switches):
    pass


class ExpeditedTidy(ExpeditedBestFit, Tidy):
    pass
