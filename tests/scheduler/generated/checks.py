"""What must hold after each entry of a generated stream, whatever its commands."""

from collections import Counter

import pytest
from msgspec.structs import replace

from hocket.model.messages import PROPOSAL_SLACK_S
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import elements, snapshot
from hocket.scheduler.core.state.credentials import is_revoked
from hocket.scheduler.core.state.digest import Digester
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.core.driver import briefing
from tests.scheduler.core.test_digest import digest
from tests.scheduler.generated.site import GeneratedSite, shrink_bounds
from tests.scheduler.generated.specs import login_of
from tests.scheduler.invariants import Untold, contents, loaded
from tests.waiting import without_spinning


def check_commands(seed):
    """Odd seeds have bounds so small that they are reached."""
    checks = Checks([1, 20, 40, 40, 40, 40, 40][seed % 7])
    with pytest.MonkeyPatch.context() as patch, without_spinning(200):
        if seed % 2:
            shrink_bounds(patch)
        GeneratedSite(seed, checks).play()
    return checks


class Checks:
    def __init__(self, entries_a_snapshot):
        self.counts = Counter()
        self._entries_a_snapshot = entries_a_snapshot
        self._twin, self._digester, self._digests = State(), Digester(), set()
        self._launches, self._placed = [], set()
        self._untold = Untold()

    def __call__(self, site):
        state, entry = site.state, decode_entry(site.entries[-1])
        self._check_twin(state, entry)
        if entry.position % self._entries_a_snapshot == 0:
            self._twin = loaded(snapshot.encode(state))
        if entry.position % 40 == 39:
            self._check_whole(state)
        self._check_orders(state, entry)
        self._check_jobs(site)
        self._untold.check(state)

    def _check_twin(self, state, entry):
        """A replica that has loaded a snapshot does just what one that has not does."""
        twin = self._twin
        assert apply(twin, entry) == state.changes
        assert (twin.jobs, twin.servers, twin.ledger) == (state.jobs, state.servers, state.ledger)
        assert repr(twin.ledger.agenda) == repr(state.ledger.agenda), "its order counts too"
        assert list(twin.finished) == list(state.finished)

    def _check_whole(self, state):
        twin, stepwise = self._twin, digest(state, self._digester)
        assert stepwise == digest(twin) == digest(loaded(snapshot.encode(state)))
        assert stepwise not in self._digests
        self._digests.add(stepwise)
        assert contents(twin) == contents(state)
        assert +twin.active_bytes_of == +state.active_bytes_of
        assert sorted(map(repr, briefing(twin))) == sorted(map(repr, briefing(state)))
        for job in state.jobs.values():
            summary(state, elements.shown(state, job.id))
            assert not (job.is_finished and job.spec.login_env), "a login outlives its job"

    def _check_orders(self, state, entry):
        """A server hears of each change, but for what it is told only as it asks or starts."""
        unsaid, before = {"lost_peers": (), "taken_ports": (), "size": None}, self._launches
        self._launches = [
            [replace(launch, **unsaid) for launch in desired(state, number).launches]
            for number in range(len(state.servers))
        ]
        changed = {number for number, old in enumerate(before) if old != self._launches[number]}
        for number in changed - state.changes.servers:
            departed = {it.task.job for it in state.servers[number].departed}  # told once booked
            staying = [launch for launch in before[number] if launch.job not in departed]
            for old, new in zip(staying, self._launches[number], strict=True):
                is_relisted = new.job in state.changes.relisted
                assert new == (replace(old, parts=new.parts) if is_relisted else old), entry

    def _check_jobs(self, site):
        state, before = site.state, self._placed
        self._placed = {(job.id, job.attempt) for job in state.placed()}
        self.counts["attempts"] += len(self._placed - before)
        for job in state.placed():
            login = None if job.recovered.from_ticket else login_of(job.key)
            assert elements.spec_to_run(state, job).login_env == login
            may_start = not (job.restored or (job.id, job.attempt) in before)
            assert not (may_start and is_revoked(state, job)) or _revokes(site)
        for job in map(state.jobs.get, state.asked_to_stop):
            lapse_s = job.latest.proposal.uptime_s + job.spec.save_limit_s + PROPOSAL_SLACK_S
            assert min(site.now_s - lapse_s, site.sweeps) < 3, "a proposed stop lasts"


def _revokes(site):
    """Whether the last entry placed jobs, and only then revoked credentials."""
    kinds = [type(each.command).__name__ for each in decode_entry(site.entries[-1]).proposals]
    return "Revoke" in kinds and "Decided" in kinds[: kinds.index("Revoke")]
