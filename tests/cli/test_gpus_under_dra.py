"""An imported site has the GPUs that its nodes have, or the import says that it does not know."""

import json
import re

from tests.cli.test_import_topology import run  # noqa: F401
from tests.known_bugs import known_bug, the_bug


def node(name, **labels):
    metadata = {"name": name, "labels": labels}
    return {"kind": "Node", "metadata": metadata, "status": {"capacity": {"cpu": "144"}}}


@known_bug("only a node's capacity is read, which has no GPUs where DRA hands them out")
def test_nodes_that_count_their_gpus_only_in_a_label_do_not_silently_get_eight(run):  # noqa: F811
    nodes = [node(f"g{n}", rack=f"r{n // 2}", **{"nvidia.com/gpu.count": "4"}) for n in range(4)]
    text = json.dumps({"kind": "List", "items": [*nodes, node("control", rack="r0")]})
    cluster, said = run("nodes.json", text, "--rack-label rack --oversubscription 1 --spines 2")
    if not re.search("accelerator|GPU", said):
        assert cluster, said
        with the_bug():
            assert (cluster.servers, cluster.accelerators_per_server) == (4, 4)
