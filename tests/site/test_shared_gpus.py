import json

import pytest

from hocket.cli.main import run
from hocket.site.cluster_file import load_cluster
from hocket.site.topology_import.kubernetes import read_nodes


@pytest.mark.parametrize("kind", ["nvidia.com/gpu", "nvidia.com/gpu.shared"])
def test_time_slices_are_not_counted_as_accelerators(tmp_path, kind):
    labels = {"rack": "a", "nvidia.com/gpu.count": "8", "nvidia.com/gpu.replicas": "4"}
    node = {"metadata": {"name": "gpu1", "labels": labels}, "status": {"capacity": {kind: "32"}}}
    (path := tmp_path / "nodes.json").write_text(json.dumps({"items": [node]}))
    assert read_nodes(path, "rack", None, None).accelerators_per_server == 8


def test_each_model_is_a_pool_and_sliced_nodes_are_left_out(tmp_path, capsys):
    def node(name, model, **capacity):
        labels = {"rack": name[-1], "nvidia.com/gpu.product": f"NVIDIA-{model}"}
        capacity = {f"nvidia.com/{kind}": count for kind, count in capacity.items()}
        return {"metadata": {"name": name, "labels": labels}, "status": {"capacity": capacity}}

    nodes = [node("a1", "A100", gpu="8"), node("h1", "H100", gpu="8")]
    nodes += [node("h2", "H100-SHARED", gpu="8", **{"mig-1g.10gb": "0"})]
    nodes += [node(f"m{n}", "A100-MIG-1g.5gb", gpu="56") for n in range(4)]
    nodes += [node("x1", "H100", gpu="8", **{"mig-1g.10gb": "7"})]
    (path := tmp_path / "nodes.json").write_text(json.dumps({"items": nodes}))
    assert run(["import-topology", str(path), "--rack-label=rack", "--oversubscription=1"]) == 0
    said = capsys.readouterr()
    (path := tmp_path / "cluster.toml").write_text(said.out)
    cluster = load_cluster(path)
    pools = {cluster.server_name(n): cluster.pool_of(n).name for n in range(cluster.servers)}
    assert pools == {"a1": "a100", "h1": "h100", "h2": "h100"}
    assert "Left out 5 nodes whose GPUs MIG has sliced" in said.err
