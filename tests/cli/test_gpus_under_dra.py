"""An imported site has the GPUs that its nodes have, or the import says that it does not know."""

import json

from tests.cli.test_import_topology import run  # noqa: F401


def node(name, **labels):
    metadata = {"name": name, "labels": labels}
    return {"kind": "Node", "metadata": metadata, "status": {"capacity": {"cpu": "144"}}}


def test_nodes_that_count_their_gpus_only_in_a_label_do_not_silently_get_eight(run):  # noqa: F811
    nodes = [node(f"g{n}", rack=f"r{n // 2}", **{"nvidia.com/gpu.count": "4"}) for n in range(4)]
    text = json.dumps({"kind": "List", "items": [*nodes, node("control", rack="r0")]})
    cluster, said = run("nodes.json", text, "--rack-label rack --oversubscription 1 --spines 2")
    assert cluster, said
    assert (cluster.servers, cluster.accelerators_per_server) == (4, 4)
