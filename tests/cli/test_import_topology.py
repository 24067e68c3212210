"""One site, as Slurm and Kubernetes save it: two pods of two racks, the last of them short."""

import json

import pytest

from hocket.cli.main import run as hocket
from hocket.site.cluster_file import load_cluster

RATES = "--oversubscription 1 --core-oversubscription 4 --spines 2 --cores 4"
NODES = ["n[1-2]", "n[3-4]", "n[5-6]", "n7"]
LEAVES = "".join(f"SwitchName=l{n} Nodes={nodes}\n" for n, nodes in enumerate(NODES))
PODS = "SwitchName=p0 Switches=l[0-1]\nSwitchName=p1 Switches=l[2-3]\n"
TREE = f"SwitchName=top Switches=p[0-1]\n{PODS}{LEAVES}"
BLOCKS = LEAVES.replace("SwitchName", "BlockName")
SHOWN = BLOCKS.replace("\n", " BlockSize=2\n") + "AggregatedBlock=l[0-1] Nodes=n[1-4] BlockSize=4\n"
YAML_BLOCKS = "- topology: nvl\n  block:\n    block_sizes: [2, 4]\n    blocks:\n" + "".join(
    f"    - block: 0{n}\n      nodes: {nodes}\n" for n, nodes in enumerate(NODES)
)
YAML_TREE = """\
- topology: ib
  cluster_default: True
  block: {}
  flat: {}
  tree:
    switches:
    - {switch: top, children: "p[0-1]", nodes: }
    - {switch: p0, children: "l0,l1"}
    - {switch: p1, children: "l2,l3"}
""" + "".join(
    f"    - switch: l{n}\n      children:\n      nodes: {nodes}\n" for n, nodes in enumerate(NODES)
)
FLAT = "- topology: none\n  cluster_default: true\n  flat: true\n"
COARSE = """\
- topology: ib
  tree:
    switches:
    - {switch: top, children: "a,b"}
    - {switch: a, nodes: "n[1-4]"}
    - {switch: b, nodes: "n[5-7],login"}
"""
LABELS = "--rack-label x.io/rack --pod-label x.io/block"


def node(name, gpus, **labels):
    labels = {f"x.io/{key}": str(value) for key, value in labels.items()}
    status = {"capacity": {"cpu": "96", "nvidia.com/gpu": str(gpus)}}
    return {"kind": "Node", "metadata": {"name": name, "labels": labels}, "status": status}


ITEMS = [node(f"n{n + 1}", 4, rack=n // 2 % 2, block=n // 4) for n in reversed(range(7))]
ITEMS += [node("control", 0), node("cpu", 0, rack=0, block=0)]
KUBECTL = json.dumps({"apiVersion": "v1", "items": ITEMS, "kind": "List"}, indent=4)


@pytest.fixture
def run(tmp_path, capsys):
    def run(name, content, options=RATES):
        (tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        code = hocket(["import-topology", str(tmp_path / name), *options.split()])
        out, err = capsys.readouterr()
        (tmp_path / "cluster.toml").write_text(out)
        return None if code else load_cluster(tmp_path / "cluster.toml"), err

    return run


@pytest.mark.parametrize(
    ("name", "content", "options"),
    [
        ("topology.conf", TREE, ""),
        ("topology.conf", f"# Köln\n{TREE}".encode("latin-1"), ""),
        ("topology.yaml", YAML_TREE.replace("\n", "\r\n").encode("utf-16"), ""),
        ("topology.yaml", YAML_TREE.replace("\n", "\r\n").encode("utf-8-sig"), ""),
        ("topology.conf", TREE + "SwitchName=root Switches=top\n", ""),
        ("topology.conf", BLOCKS + "BlockSizes=2,4,8\n", ""),
        ("shown.txt", SHOWN, ""),
        ("topology.yaml", f"\ufeff%YAML 1.1\n---\n{YAML_TREE}...\n".replace("\n", "\r\n"), ""),
        ("topology.yaml", YAML_BLOCKS + YAML_TREE, ""),
        ("topology.yml", FLAT + YAML_BLOCKS.replace("[2, 4]", "\n    - 2,4"), ""),
        ("t.yaml", COARSE + YAML_BLOCKS.replace(", 4", ""), "--topology ib --topology nvl"),
        ("nodes.json", KUBECTL, LABELS),
        ("nodes.txt", KUBECTL.encode("utf-16"), LABELS),
        ("nodes.yaml", KUBECTL, LABELS),
    ],
    ids=range(14),
)
def test_each_source_gives_the_same_site(run, name, content, options):
    cluster, _ = run(name, content, f"{RATES} {options}")
    assert cluster.server_names == tuple(f"n{n}" for n in range(1, 8))
    assert (cluster.rack_of, cluster.pod_of) == ((0, 0, 1, 1, 2, 2, 3), (0, 0, 1, 1))
    assert cluster.link_gbps == (400,) * 16 + (100,) * 16


def test_nodes_that_are_left_out_are_named_and_the_rest_say_their_size(run):
    cluster, notes = run("nodes.json", KUBECTL, f"{RATES} {LABELS}")
    assert cluster.accelerators_per_server == 4
    assert "1 node without the label x.io/rack: control." in notes
    assert "1 node without 4 accelerators: cpu." in notes


def test_a_server_in_two_racks_is_named(run):
    assert "under its first: n4." in run("a.conf", TREE.replace("n[5-6]", "n[4-6]"))[1]


def test_labels_that_are_swapped_are_noticed(run):
    items = [node(f"n{n}", 4, block=n // 2, rack=n // 4) for n in range(8)]
    _, notes = run("a.json", json.dumps({"items": items}), f"{RATES} {LABELS}")
    assert "Left out x.io/block, which joins no racks" in notes


def test_other_topologies_and_their_servers_are_named(run):
    _, notes = run("t.yaml", COARSE + YAML_BLOCKS, f"{RATES} --topology nvl")
    assert "Read nvl, and not ib" in notes
    assert "1 server in no rack read: login." in notes


def test_a_fat_tree_gives_its_own_spines_and_cores(run):
    spines = "".join(
        f"SwitchName=s{n} Switches=l[{n // 2 * 2}-{n // 2 * 2 + 1}]\n" for n in range(4)
    )
    cores = "".join(f"SwitchName=c{n} Switches=s{n % 2},s{n % 2 + 2}\n" for n in range(6))
    cluster, notes = run("a.conf", LEAVES + spines + cores, "--link-gbps 8 --core-link-gbps 2")
    assert (cluster.spines, cluster.cores, cluster.pod_of, notes) == (2, 6, (0, 0, 1, 1), "")


def test_the_operator_names_the_pod_of_a_deeper_tree(run):
    deeper = TREE + "SwitchName=root Switches=top,far\nSwitchName=far Nodes=n8\n"
    assert "1 (3 pods), 2 (2 pods) and 0 (none)" in run("a.conf", deeper)[1]
    cluster, notes = run("a.conf", deeper, f"{RATES} --pod-level 2")
    assert cluster.pod_of == (0, 0, 0, 0, 1)
    assert "grouped at level 1 (3 groups)" in notes
    assert run("a.conf", deeper, f"{RATES} --pod-level 0")[0].pod_of == ()


@pytest.mark.parametrize(
    ("name", "content", "options", "told"),
    [
        ("a.conf", TREE, "--link-gbps 8 --spines 2", "2 pods, but does not say what the core"),
        ("a.conf", TREE, "--core-oversubscription 2", "give either --oversubscription"),
        ("a.conf", TREE, f"{RATES} --pod-level 2", "that level has no pods"),
        ("a.conf", TREE, f"{RATES} --cores 3", "multiple of the spines"),
        ("a.conf", TREE.replace("l[2-3]", "l[2-3],top"), RATES, "is below itself"),
        ("a.conf", BLOCKS + "BlockSizes=2,5\n", RATES, "5 is no multiple of 2"),
        ("a.yaml", FLAT, RATES, "no topology here is a tree"),
        ("a.yaml", FLAT + COARSE + YAML_BLOCKS, RATES, "--topology among ib and nvl"),
        ("a.yaml", YAML_BLOCKS.replace("nodes", "node"), RATES, "unknown field `node`"),
        ("a.yaml", "- topology: [a\n", RATES, "this is not YAML"),
        ("a.json", KUBECTL, RATES, "its nodes have x.io/block (2 values) and x.io/rack"),
        ("a.json", KUBECTL, "--rack-label leaf", "no node has the label leaf"),
        ("a.json", KUBECTL[:-9], LABELS, "this is not JSON"),
        ("a.yaml", YAML_BLOCKS.replace("- block: 01", "  block: 01"), RATES, ":7: block is given"),
        ("a.yaml", COARSE + COARSE, RATES, "the topology ib is defined twice"),
        ("a.yaml", COARSE + YAML_BLOCKS.partition("\n")[2], RATES, "both a tree and blocks"),
        ("a.conf", TREE + "BlockName=b Nodes=n[1-4]\n", RATES, "both switches and blocks"),
        ("a.conf", TREE + 'SwitchName="" Nodes=n8\n', RATES, ":8: this has no name"),
    ],
    ids=range(18),
)
def test_a_mistake_gets_one_line(run, name, content, options, told):
    cluster, complaint = run(name, content, options)
    assert (cluster, complaint.count("\n")) == (None, 1)
    assert told in complaint
