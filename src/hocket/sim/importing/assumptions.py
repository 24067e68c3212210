"""What an import assumes where a log is silent. Each is an option of `hocket import`."""

from msgspec import Struct

from hocket.model.cluster import Cluster, Routing


class Assumptions(Struct, frozen=True):
    from_day: float | None = None  # counted from the log's first submission; none: its last days
    days: float = 14.0  # at most; the first seventh is not measured
    scale: float = 1.0  # accelerators for each that the log counts
    time_limits: bool = True  # false: leave out those that the log has
    pool: str | None = None  # or a partition, a type of GPU or a cluster in the log

    quotas: dict[str, int] = {}  # accelerators, by tenant
    borrowing: tuple[str, ...] = ()  # the QOSs and partitions whose jobs borrow
    grace_s: float = 120.0  # of those

    cluster: Cluster | None = None  # the site's own, in place of the next eight
    load: float = 1.05  # work offered over capacity, which sets the number of racks
    servers_per_rack: int = 25
    spines: int = 8
    oversubscription: float = 4.0
    server_gbps: float = 400.0
    routing: Routing = "hashed"
    flows_per_pair: int = 1
    flows_seen: bool = True

    unusual_share: float = 0.1  # of the recipes: no framework's defaults give their layout
    stoppable_share: float = 0.7  # of the jobs
    seed: int = 0
