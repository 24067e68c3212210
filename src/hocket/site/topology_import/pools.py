"""A pool for each model of accelerator, since a job must not span two."""

import re
from collections import Counter
from collections.abc import Mapping

from hocket.model.cluster import Cluster
from hocket.model.errors import HocketError
from hocket.model.pool import MOST_POOLS, Pool
from hocket.model.words import count, listing


def with_a_pool_for_each(cluster: Cluster, models: Mapping[str, str]) -> tuple[Cluster, list[str]]:
    """`models` is by server's name. The commonest is the default. Returns any note too."""
    by_server = [models.get(name, "") for name in cluster.server_names]
    if len(sizes := dict(Counter(by_server).most_common())) < 2:
        return cluster, []
    if len(sizes) > MOST_POOLS:
        raise HocketError(f"its nodes have {len(sizes)} models of accelerator, which is too many")
    names = {model: _pool_name(model) for model in sizes}
    if len(set(names.values())) < len(names):
        names = {model: f"{name}-{number}" for number, (model, name) in enumerate(names.items())}
    shape = cluster.accelerators_per_server, cluster.server_gbps
    pools = [Pool(name, *shape, accelerator=model) for model, name in names.items()]
    told = listing([f"{names[it]} ({count(n, 'server')})" for it, n in sizes.items()], MOST_POOLS)
    numbers = list(map(list(names).index, by_server))
    return cluster.with_pools(pools, numbers), [f"Each model of accelerator is a pool: {told}."]


def _pool_name(model: str) -> str:
    words = re.findall(r"[a-z\d]+", model.lower())
    return "-".join(word for word in words if word != "nvidia") or "unlabelled"
