"""A seeded stream of every command, with a real planner, new leaders and restores.

Run as a module with a file and some seeds, it stores logs for later releases to replay.
"""

import lzma
import sys
from pathlib import Path
from random import Random
from typing import get_args

from msgspec import Struct, msgpack
from msgspec.structs import replace

from hocket.model.api import Problem
from hocket.model.cluster import Cluster
from hocket.model.formats import STATE
from hocket.model.planning import Policy
from hocket.planner.cpu.planner import WithCpuJobs
from hocket.scheduler.core.calendar import upkeep
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.state import State
from hocket.scheduler.planning.feed import Feed
from hocket.scheduler.planning.pools import planner_for
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.core.driver import START_S
from tests.scheduler.generated.makers import Makers

ENTRIES, ENTRIES_A_SNAPSHOT, ROUNDS = 1000, 40, 200
POLICIES = "hocket", "hocket", *get_args(Policy)
NAMES = tuple(f"server{number}" for number in range(6))
CLUSTER = replace(Cluster.regular(2, 3), server_names=NAMES, min_run_s=0.0)


class GeneratedSite:
    def __init__(self, seed, after_entry=lambda site: None):
        self.state, self.now_s = State(), START_S  # the uptime
        self._outages_s = 0.0
        self.entries, self.answers, self.snapshots = [], [], {}
        self.records = []  # of the history, sealed
        self._random, self._after_entry = Random(seed), after_entry
        self._policy, self._epoch = POLICIES[seed % len(POLICIES)], 1
        self._feed, self._generation, self._restored_s = Feed(self.state), -1, 0
        self.makers = Makers(self, self._random)
        self._do(commands.Bootstrap(CLUSTER))

    @property
    def date_s(self):
        return self.now_s + self._outages_s

    def going_on_from(self, state, entries, last):
        self.state, self.entries, self.now_s, self._epoch = state, entries, last.at_s, last.epoch
        self.makers = Makers(self, self._random)
        return self

    def play(self, entries=ENTRIES):
        while len(self.entries) < entries:
            self.now_s += self._random.choices([2, 60, 3000, 100_000], [900, 50, 2, 1])[0]
            if self._random.random() < 0.005:
                self._epoch += 1
                self._outages_s += self._random.choice([0, 30, 5000])
            self._do(command := self.makers.command())
            if isinstance(command, commands.Restored):
                self._do(commands.KeptRevocations(0, 1, 0))
            for command in list(upkeep.due(self.state)):
                self._do(command)
            if self._random.random() < 0.5:
                self._plan()
        return self

    def _do(self, command):
        position, proposals = len(self.entries) + 1, (commands.Proposal(1, command),)
        entry = commands.Entry(self._epoch, position, 0, self.date_s, proposals, self.now_s)
        self.entries.append(STATE.encode(entry))
        changes = apply(self.state, decode_entry(self.entries[-1]))
        self._feed.note(changes)
        self.answers.append(gist(changes.results.get(1)))
        if position % ENTRIES_A_SNAPSHOT == 0:
            self.snapshots[position] = b"".join(snapshot.encode(self.state))
        self._after_entry(self)

    def _plan(self):
        for _ in range(ROUNDS):
            ledger, take = self.state.ledger, self._feed.take
            if (self._generation, self._restored_s) != (ledger.generation, ledger.restored_s):
                self._generation, self._restored_s = ledger.generation, ledger.restored_s
                self._feed = Feed(self.state)
                take = self._feed.take_over
                stands_in = self._random.random() < 0.1
                trainings = planner_for(self._policy, ledger.cluster, stands_in)
                self._planner = WithCpuJobs(trainings=trainings, cluster=ledger.cluster)
            for fact in filter(None, take(self.state)):
                self._planner.tell(fact)
            for decision in self._planner.decide(self.now_s):
                self._do(commands.Decided(self._generation, decision))
                self._feed.decided([decision])
            if not (self._feed.is_behind or self._planner.busy):
                return
        raise AssertionError(f"the planner never comes to rest: {self.state.changes.notes}")


def gist(answer):
    return answer.code if isinstance(answer, Problem) else getattr(answer, "job", None)


def _fields(kind=Struct):
    """Of every record, so that a later release can tell which it has added."""
    for each in kind.__subclasses__():
        yield from (f"{each.__name__}.{name}" for name in each.__struct_fields__)
        yield from _fields(each)


if __name__ == "__main__":
    sites = {seed: GeneratedSite(seed).play() for seed in map(int, sys.argv[2:])}
    logs = [(seed, it.entries, it.answers, it.snapshots, it.records) for seed, it in sites.items()]
    Path(sys.argv[1]).write_bytes(lzma.compress(msgpack.encode((sorted(_fields()), logs))))
