import json

import pytest

from hocket.site.topology_import.kubernetes import read_nodes


@pytest.mark.parametrize("kind", ["nvidia.com/gpu", "nvidia.com/gpu.shared"])
def test_time_slices_are_not_counted_as_accelerators(tmp_path, kind):
    labels = {"rack": "a", "nvidia.com/gpu.count": "8", "nvidia.com/gpu.replicas": "4"}
    node = {"metadata": {"name": "gpu1", "labels": labels}, "status": {"capacity": {kind: "32"}}}
    (path := tmp_path / "nodes.json").write_text(json.dumps({"items": [node]}))
    assert read_nodes(path, "rack", None, None).accelerators_per_server == 8
