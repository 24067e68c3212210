"""A topology file means what it means to Slurm, or is refused with its line."""

import pytest

from hocket.site.files import BadFile
from hocket.site.topology_import.building import Given, build
from hocket.site.topology_import.slurm import read_conf

TOP = "SwitchName=top Switches=leaf[0-1]\n"
LEAVES = "SwitchName=leaf0 Nodes=n[1-2]\nSwitchName=leaf1 Nodes=n[3-4]\n"


def import_topology(path, link_gbps, spines=None):
    return build(path, read_conf(path), Given(link_gbps=link_gbps, spines=spines))


@pytest.fixture
def read(tmp_path):
    def read(text):
        (tmp_path / "leaves.conf").write_text(LEAVES)
        (tmp_path / "topology.conf").write_bytes(text.encode())
        return import_topology(tmp_path / "topology.conf", 800, spines=2)

    return read


@pytest.mark.parametrize(
    "text",
    [
        LEAVES.replace("n[1-2]", '"n1 n2"') + TOP,
        LEAVES.replace("n[1-2]", "n1,,n2,") + TOP,
        LEAVES.replace("=", " = ") + TOP,
        LEAVES.replace("\n", "\t") + TOP,
        "\ufeff" + (LEAVES + TOP).replace("\n", " # a note\r\n"),
        TOP + LEAVES.rstrip() + " \\",
        "Include leaves.conf\n" + TOP,
        "SwitchName=top Level=1 LinkSpeed=1 Nodes=n[1-4] Switches=leaf[0-1]\n" + LEAVES,
        LEAVES + "SwitchName=spare Level=0 LinkSpeed=1 Nodes=(null)\n",
        LEAVES.replace("SwitchName", "BlockName") + "BlockSizes=2,4\n",
    ],
)
def test_each_form_gives_the_same_racks(read, text):
    cluster = read(text).cluster
    assert (cluster.server_names, cluster.rack_of) == (("n1", "n2", "n3", "n4"), (0, 0, 1, 1))


@pytest.mark.parametrize(
    ("line", "told"),
    [
        ("SwitchName=leaf2 Nodes=n5, n6", "'n6' is not of the form Key=value"),
        ('SwitchName=leaf2 Nodes="n5 n6', "is not of the form Key=value"),
        ("SwitchName=leaf2 Node=n5", "Node: expected Nodes"),
        ("SwitchName=leaf2 Nodes=n5 Nodes=n6", "Nodes: it is given twice"),
        ("SwitchName=leaf1 Nodes=n5", "leaf1 is already defined"),
        ("SwitchName=top Switches=leaf[0-2]", "no line defines leaf2"),
        ("SwitchName=top Switches=leaf[0-1] Nodes=n9", "no leaf switch has n9"),
        ("Nodes=n5", "SwitchName: it is missing"),
        ("include topology.conf", "includes itself"),
    ],
)
def test_nothing_is_dropped_in_silence(read, line, told):
    with pytest.raises(BadFile, match=f"topology.conf:3: .*{told}"):
        read(LEAVES + line)


def test_a_rack_under_no_spine_is_told_of(tmp_path):
    (path := tmp_path / "topology.conf").write_text(LEAVES + TOP + "SwitchName=lone Nodes=n5\n")
    (note,) = import_topology(path, 800).notes
    assert "No switch is above lone" in note
