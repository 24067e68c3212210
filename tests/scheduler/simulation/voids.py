"""Bugs are planted in the state machine's handlers, so that entries raise and are voided."""

import asyncio
from contextlib import ExitStack, closing
from unittest.mock import patch

from hocket.model.planning import Start
from hocket.scheduler.core import bars, machine
from hocket.scheduler.core.state import chores, commands
from hocket.scheduler.core.state.snapshot import Loader
from hocket.scheduler.replication import compaction, log_follower
from hocket.scheduler.replication.log import decode_entry
from hocket.scheduler.replication.memo import Memo
from hocket.scheduler.replication.voiding import without_the_void
from hocket.store import layout
from tests.scheduler.simulation.checks import Checks
from tests.scheduler.simulation.nodes import REPLICAS
from tests.scheduler.simulation.world import FAULTS_S, World


class Planted(Exception):
    pass


class VoidChecks(Checks):
    """An entry that may raise enters the truth once a replica has applied it, or it stands."""

    def __init__(self, timeline):
        super().__init__(timeline)
        self.is_buggy = lambda command: False
        self.is_buggy_chore = None  # a function of its kind, user and subject
        self._last, self._undecided = 0, None

    def written(self, put):
        if not put.key.startswith(layout.LOG_PREFIX):
            return
        entry = decode_entry(layout.open_entry(put.key, put.value))
        if entry.void:
            assert self._undecided, "P1: an entry was voided after a replica had applied it"
            self._undecided = None
            self.counts["voids"] += 1
        self.stands(self._last)
        self.note_written(entry, self._last)
        self._last = entry.position
        may_raise = self.is_buggy_chore and not entry.void
        if may_raise or any(self.is_buggy(proposal.command) for proposal in entry.proposals):
            self._undecided = entry
        else:
            self.apply_whole(entry)

    def stands(self, position):
        if (entry := self._undecided) and entry.position == position:
            self._undecided = None
            self.apply_whole(entry)


class BuggyWorld(World):
    """A command for which `checks.is_buggy` holds does all its work, and then raises.

    A chore for which `checks.is_buggy_chore` holds raises as it begins.
    """

    checks_type = VoidChecks
    refusals = (*World.refusals, "impossible")

    def __init__(self, seed):
        super().__init__(seed)
        self.planted_after = 0  # a position
        self._replica_applies = False  # such an entry; the checks meet no bug
        self._patches = ExitStack()
        handlers = {kind: self._with_the_bug(it) for kind, it in machine.HANDLERS.items()}
        self._patches.enter_context(patch.dict(machine.HANDLERS, handlers))
        self._patches.enter_context(patch.object(log_follower, "apply", self._apply))
        self._patches.enter_context(patch.object(chores, "begin", self._buggy(chores.begin)))

    def close(self):
        super().close()
        self._patches.close()

    def here(self):
        """The number of the replica that is at work, unless that has been restarted since."""
        loop = asyncio.get_running_loop()
        return next((n for n, node in enumerate(self.network.nodes) if node.loop is loop), None)

    def raises_here(self):
        return True

    def _with_the_bug(self, handler):
        def handle(state, command):
            if not (self._replica_applies and self.checks.is_buggy(command) and self.raises_here()):
                return handler(state, command)
            try:
                handler(state, command)
            finally:
                raise Planted

        return handle

    def _buggy(self, honest):
        def begin(state, kind, user="", subject=""):
            honest(state, kind, user, subject)
            is_buggy = self._replica_applies and self.checks.is_buggy_chore
            if is_buggy and is_buggy(kind, user, subject) and self.raises_here():
                raise Planted

        return begin

    def reboot_replica(self, number):
        self.network.memos[number] = Memo()
        return self._crash_replica(number)

    def _apply(self, state, entry):
        self._replica_applies = entry.position > self.planted_after
        try:
            changes = machine.apply(state, entry)
        finally:
            self._replica_applies = False
        self.checks.stands(entry.position)
        assert entry.position <= self.checks.truth.ledger.position
        return changes


class VoidWorld(BuggyWorld):
    """The usual faults, and more of them just as an entry raises. One replica may stay away.

    On odd seeds the bug shows only on some replicas, so that one can answer what raised on another.
    After the faults it is mended, and replicas that have halted are restarted.
    """

    def __init__(self, seed):
        super().__init__(seed)
        self._patches.enter_context(patch.object(bars, "BAR_S", 8.0))
        self._sound = set(self.random.sample(range(REPLICAS), seed % 2 * self.random.randint(1, 2)))
        self._is_mended = False
        self._victims = {str(self.random.randrange(1, 30)) for _ in range(3)}
        self.checks.is_buggy = self._is_buggy
        if seed % 4 >= 2:
            self.checks.is_buggy_chore = self._is_buggy_chore

    def _is_buggy_chore(self, kind, user, subject):
        is_hit = kind == "an alarm" and subject.endswith(("1", "5", "8"))
        is_hit |= kind == "the history's upkeep" and 12 < self.timeline.now_s < 16
        self.checks.counts["chores that met a bug"] += is_hit
        return is_hit

    def _is_buggy(self, command):
        match command:
            case commands.Submit(key=key):
                return key.startswith("plain") and key.endswith(("0", "4"))
            case commands.Decided(decision=Start(job=job)):
                return job in self._victims
            case commands.Reported(status=status):
                return any(task.exit and task.job.endswith("7") for task in status.tasks)
            case commands.Progressed(steps=steps):
                told = (report.seen for each in steps for report in each.reports)
                return any(task.exit and task.job.endswith("7") for task in told)
        return isinstance(command, commands.Cancel)

    def _user(self, number):
        return f"user{number % 7}"

    def raises_here(self):
        if self._is_mended or (here := self.here()) in (None, *self._sound):
            return False
        self.checks.counts["raises"] += 1
        if self.timeline.chance(0.4):
            self._hinder(here)
        return True

    def _hinder(self, number):
        """Before it can void the entry."""
        cut = f"replica{number}", "store"

        def cut_off():
            self.network.cuts.append(cut)
            return lambda: self.network.cuts.remove(cut)

        faults = [cut_off, cut_off, lambda: self._pause_replica(number), self._fill_store]
        faults += [lambda: self._crash_replica(number)] * 2 + [lambda: self.reboot_replica(number)]
        undo = self.random.choice(faults)()
        self.loop.call_later(self.random.uniform(0, 4), undo)

    def _schedule(self):
        super()._schedule()
        random = self.random
        for _ in range(6):
            self.loop.call_at(random.uniform(2, FAULTS_S), self._back_up)
        if self.timeline.chance(0.5):
            self.loop.call_at(random.uniform(0, 10), self._stay_away)
        self.loop.call_at(FAULTS_S, self._mend)

    def _stay_away(self):
        self.loop.call_at(FAULTS_S - 5, self._crash_replica())

    def _mend(self):
        self._is_mended = True
        for number, node in enumerate(self.network.nodes):
            if node.alive and node.replica and node.replica.log_follower.failure:
                self.checks.counts["restarts by hand"] += 1
                self._crash_replica(number)()

    def _back_up(self):
        """It has every job that was acknowledged, and none that was refused."""
        values, loader = self.store.pasts[-1], Loader()
        saved = values.get(layout.MANIFEST_KEY)
        manifest = layout.open_manifest(saved) if saved else layout.Manifest()
        for number in range(manifest.chunks):
            key = layout.chunk_key(manifest.position, number)
            loader.feed(layout.open_chunk(key, values[key]))
        state, after = loader.finish(), layout.entry_key(manifest.position)
        keys = sorted(key for key in values if key.startswith(layout.LOG_PREFIX) and key > after)
        entries = (decode_entry(layout.open_entry(key, values[key])) for key in keys)
        for entry in without_the_void(entries):
            machine.apply(state, entry)
        found = {job.key: job.id for job in state.jobs.values()}
        assert self.checks.acknowledged.items() <= found.items(), "P1: a backup lacks a job"
        assert self.checks.refused.isdisjoint(found), "P8: a backup has a job that was refused"
        self.checks.counts["backups after a void"] += bool(state.ledger.voids)


def simulate_voids(seed):
    with closing(VoidWorld(seed)) as world, patch.object(compaction, "LEAST_LOG_BYTES", 100_000):
        world.run()
    return world.checks
