"""Two tenants, whose quotas keep changing, with and without fair share."""

import math

from msgspec.structs import replace

from hocket.model.sharing import FairShareSettings
from hocket.scheduler.core.state.commands import SetFairShare, SetQuota, SetShares
from tests.scheduler.simulation.features import Feature

TENANTS = "default", "vision"


class Quotas(Feature):
    fields, commands, actions = ("tenant",), (SetQuota, SetShares, SetFairShare), 12
    refusals = ("impossible", "forbidden")  # it is above its quota, or its tenant is not known yet

    def __init__(self, stream):
        super().__init__(stream)
        self._held_back = set()  # jobs
        for tenant in TENANTS:
            stream.loop.call_at(2.0, stream.propose, SetQuota(tenant, 32))

    def shape(self, spec):
        return replace(spec, tenant=self.random.choice(TENANTS))

    def act(self):
        quota = SetQuota(self.random.choice(TENANTS), self.random.choice([16, 32, 32, 40, 48]))
        fair_share = SetFairShare(FairShareSettings(self.chance(0.5)))
        self.stream.propose(quota if self.chance(0.8) else fair_share)

    def mend(self):
        ledger = self.state.ledger
        yield from (SetQuota(tenant, None) for tenant in ledger.quotas)
        yield from [SetFairShare(FairShareSettings(False))] * ledger.fair_share.on

    def _left(self, tenant):
        tasks = (task for server in self.state.servers for task in server.tasks)
        specs = ((self.state.jobs[task.job].spec, len(task.slots)) for task in tasks)
        held = sum(slots for spec, slots in specs if spec.tenant == tenant and not spec.borrow)
        return self.state.ledger.quotas.get(tenant, math.inf) - held

    def after(self, command, result):
        for job in (self.state.jobs[start.job] for start in self.checks.starts):
            is_counted = job.is_placed and job.placement.slots and not job.spec.borrow
            is_within = not is_counted or self._left(job.spec.tenant) >= 0
            assert is_within, "quotas: a tenant was given more than it may hold"
        left = {tenant: self._left(tenant) for tenant in TENANTS}
        for job in self.state.by_state["queued"].values():
            if job.spec.accelerators > max(0, left[job.spec.tenant]):
                self._held_back.add(job.id)

    def acts_on(self, job):
        return job.id in self._held_back

    def allows(self, job, accelerators):
        """Its tenant's other waiting jobs may claim the quota first."""
        state, tenant = self.state, job.spec.tenant
        if not accelerators or job.spec.borrow or tenant not in state.ledger.quotas:
            return True
        if state.ledger.restored_s and not all(server.usable for server in state.servers):
            return False  # a job that the restore forgot may hold it
        queued = (it for it in state.by_state["queued"].values() if it.id != job.id)
        queued = (it for it in queued if not (it.spec.borrow or it.claim))
        claimed = sum(it.spec.accelerators for it in queued if it.spec.tenant == tenant)
        return state.held_by[tenant] + claimed + accelerators <= state.ledger.quotas[tenant]

    def waives_latest_starts(self):
        return bool(self.state.ledger.quotas or self.state.ledger.fair_share.on)
