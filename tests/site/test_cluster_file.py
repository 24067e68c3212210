from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.hostlist import expand
from hocket.model.pool import Pool
from hocket.site.cluster_file import format_cluster, load_cluster
from hocket.site.files import BadFile

REGULAR = """\
[cluster]
racks = 3
servers_per_rack = 4
spines = 2
oversubscription = 4
routing = "pinned"
"""
UNEVEN = """\
[cluster]
spines = 1
link_gbps = 400

[[servers]]
rack = 0
names = "gpu[08-10]"

[[servers]]
rack = 1
names = "big"

[[servers]]
rack = 0
names = "late"

[links]
"spine0>rack1" = 100
"""
POOLS = (Path(__file__).parents[2] / "examples/pools.toml").read_text()


def load(folder: Path, text: str) -> Cluster:
    (folder / "cluster.toml").write_text(text)
    return load_cluster(folder / "cluster.toml")


def test_a_regular_site(tmp_path: Path) -> None:
    cluster = load(tmp_path, REGULAR + "[measure]\nfrom_s = 1\n")
    regular = Cluster.regular(3, 4, spines=2, routing="pinned", hash_known=False)
    assert cluster == replace(regular, most_flows_per_pair=4, early_stop=False)


def test_the_hash_is_known_only_if_the_file_or_the_caller_says_so(tmp_path: Path) -> None:
    assert load(tmp_path, REGULAR + "hash_known = true\n").hash_known
    assert load(tmp_path, REGULAR.replace("pinned", "probed")).routing == "probed"
    assert load_cluster(tmp_path / "cluster.toml", hash_known=True).hash_known


def test_named_servers_uneven_racks_and_a_slow_link(tmp_path: Path) -> None:
    cluster = load(tmp_path, UNEVEN)
    assert cluster.server_names == ("gpu08", "gpu09", "gpu10", "big", "late")
    assert cluster.rack_of == (0, 0, 0, 1, 0)
    assert cluster.link_gbps == (400, 400, 400, 100)


def test_pools_take_what_they_leave_out_from_the_cluster(tmp_path: Path) -> None:
    more = '[[pools]]\nname = "new"\n[[pools]]\nname = "old"\nserver_gbps = 80\n'
    old = '[[servers]]\nrack = 2\nnames = "old[1-2]"\npool = "old"\n'
    cluster = load(tmp_path, REGULAR + "accelerators_per_server = 4\n" + more + old)
    assert cluster.pools == (Pool("new", 4, 400), Pool("old", 4, 80))
    assert [cluster.pool_of(server).name for server in (11, 12)] == ["new", "old"]
    assert cluster.link_gbps[::4] == (200, 200, 220)


@pytest.mark.parametrize("text", [REGULAR, UNEVEN, POOLS, REGULAR + "memory_gib = 512\n"])
def test_a_formatted_cluster_loads_unchanged(tmp_path: Path, text: str) -> None:
    cluster = load(tmp_path, text)
    assert load(tmp_path, format_cluster(cluster)) == cluster


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (REGULAR.replace("spines = 2", "spines = 0"), ":4: cluster.spines: "),
        (REGULAR.replace("spines = 2", "spines = "), ":4: "),
        (REGULAR.replace("spines = 2", ""), ":1: cluster.spines: "),
        (REGULAR.replace("racks = 3", "racks = 0"), ":2: cluster.racks: "),
        (REGULAR.replace("pinned", "magic"), ":6: cluster.routing: "),
        (REGULAR.replace("routing", "rooting"), ":6: cluster.rooting: "),
        (REGULAR.replace("tion = 4", "tion = nan"), ":5: cluster.oversubscription: "),
        (UNEVEN.replace("rack = 1", "rack = -1"), ":10: servers[1].rack: "),
        (UNEVEN.replace("late", "gpu09"), ":15: servers[2].names: gpu09 is listed twice"),
        (UNEVEN.replace("rack1", "rack7"), ":18: links.spine0>rack7: no such link"),
        (UNEVEN.replace("= 100", "= true"), ":18: links.spine0>rack1: "),
        (
            POOLS.replace('name = "a100"', 'name = "h100"'),
            ":15: pools[1].name: h100 is listed twice",
        ),
        (POOLS.replace('pool = "a100"', 'pool = "v100"'), ":33: servers[2].pool: no [[pools]]"),
        (
            POOLS.replace('names = "h', 'pool = "a100"\nnames = "h'),
            ":7: pools[0].name: the default",
        ),
    ],
)
def test_a_mistake_is_told_in_one_line(tmp_path: Path, text: str, message: str) -> None:
    with pytest.raises(BadFile) as raised:
        load(tmp_path, text)
    assert str(raised.value).startswith(f"{tmp_path / 'cluster.toml'}{message}")
    assert "\n" not in str(raised.value)


def test_hostlists() -> None:
    assert expand("a[1-2]b[09-10,3],c") == ["a1b09", "a1b10", "a1b3", "a2b09", "a2b10", "a2b3", "c"]


@pytest.mark.parametrize(
    "hostlist", ["", ",", "a[0-99999]" * 400, "a[", "a[2-1]", "a[x]", "a;b", "a[0-999][0-999]"]
)
def test_bad_hostlists(hostlist: str) -> None:
    with pytest.raises(ValueError):
        expand(hostlist)


def test_the_largest_site_can_be_read(tmp_path: Path) -> None:
    cluster = Cluster.regular(4096, 32).with_pods([rack // 16 for rack in range(4096)], 32, 900)
    (path := tmp_path / "cluster.toml").write_text(format_cluster(cluster))
    assert load_cluster(path).servers == 131_072
