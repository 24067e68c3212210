"""The accelerators that each tenant holds, as its quota counts them."""

from collections import Counter

from hocket.scheduler.core.records import Job


class Holdings:
    """A job counts in full until it is disbanded, and from then on for the ranks that linger."""

    def __init__(self) -> None:
        self.held: Counter[str] = Counter()
        self.lingering: Counter[str] = Counter()  # the part that no planner knows of

    def count(self, job: Job, sign: int) -> None:
        if not job.is_placed:
            return
        accelerators, tenant = job.spec.accelerators, job.spec.tenant
        if job.disbanded:
            accelerators -= job.gone_ranks * len(job.placement.slots)
            self.lingering[tenant] += sign * accelerators
        self.held[tenant] += sign * accelerators
        if not self.held[tenant]:
            del self.held[tenant], self.lingering[tenant]
