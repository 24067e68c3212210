"""What a supervisor tells Prometheus of its member. A site's own etcd has its own metrics."""

from prometheus_client import CollectorRegistry, Gauge

REGISTRY = CollectorRegistry()

VOTES = Gauge(
    "hocket_store_member_votes",
    "Whether this replica's store member votes and knows of a leader",
    ["member"],
    registry=REGISTRY,
)
FULLNESS = Gauge(
    "hocket_store_member_quota_ratio",
    "The share of its quota that this replica's store member uses",
    ["member"],
    registry=REGISTRY,
)
