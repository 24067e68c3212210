import math
import re

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hocket.model.mesh import mesh_of, servers_in
from hocket.model.spec import JobSpec


def laid_out(text: str, accelerators: int) -> str:
    mesh = JobSpec(("x",), accelerators, mesh=text).mesh_between_servers(8)
    return ", ".join(f"{one.size} {one.collective} {one.share:.2f}" for one in mesh)


@pytest.mark.parametrize(
    ("text", "accelerators", "expected"),
    [
        ("tp=8,pp=4,ep=8,dp=2", 512, "4 chain 0.05, 2 ring 0.20, 8 all_to_all 0.75"),
        ("EP=8, pp=4, tp=8", 512, "4 chain 0.05, 2 ring 0.20, 8 all_to_all 0.75"),
        ("tp=8,pp=4,ep=8,dp=16", 512, "4 chain 0.05, 2 ring 0.20, 8 all_to_all 0.75"),
        ("tp=8,pp=4,order=tp-pp-dp", 64, "2 ring 0.80, 4 chain 0.20"),
        ("tp=8,pp=4,order=tp-pp", 64, "2 ring 0.80, 4 chain 0.20"),
        ("tp=2,ep=16", 64, "2 ring 0.21, 4 all_to_all 0.79"),
        ("tp=2,pp=2,order=pp-tp-dp", 32, "4 ring 1.00"),
        ("tp=12", 48, "2 ring 0.09, 3 ring 0.91"),
        ("shard=32", 128, "4 ring 0.25, 4 ring 0.75"),
        ("fsdp=auto,tp=4", 64, "8 ring 1.00"),
        ("cp=16:all-to-all:0.3,dp=auto:tree", 64, "4 tree 0.70, 2 all_to_all 0.30"),
        ("tp=2,dp=2", 4, ""),
    ],
)
def test_a_mesh_keeps_what_crosses_servers(text: str, accelerators: int, expected: str) -> None:
    assert laid_out(text, accelerators) == expected


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("8x4", "write each part as in tp=8,pp=4"),
        ("", "write each part"),
        ("tensor=8", "'tensor' is not one of tp, cp"),
        ("fsdp=2,shard=2", "fsdp is given twice"),
        ("tp=0", "the size of tp must be"),
        ("tp=8:fast", "'fast' is neither a share"),
        ("tp=8:0.7,dp=8:0.7", "more than 1"),
        ("tp=auto,pp=auto", "only one size"),
        ("tp=8,pp=2,order=tp-dp", "the order leaves out pp"),
        ("tp=8,order=tp-dp-tp", "names a dimension twice"),
        ("tp=8,pp=3", "tp 8 x pp 3 makes 24, which does not divide the job's 64 accelerators"),
        ("tp=8,dp=4", "makes 32, which is not the job's 64"),
    ],
)
def test_a_mistake_is_named(text: str, complaint: str) -> None:
    with pytest.raises(ValueError, match=re.escape(complaint)):
        laid_out(text, 64)


def test_a_pattern_is_short_for_a_mesh() -> None:
    grid = JobSpec(("x",), 48, pattern="grid", stages=2)
    assert grid.mesh_between_servers(8) == mesh_of("grid", 6, 2)
    with pytest.raises(ValueError, match="not both"):
        JobSpec(("x",), 48, pattern="ring", mesh="tp=8")


@given(st.dictionaries(st.sampled_from(["tp", "cp", "ep", "fsdp", "pp"]), st.integers(1, 12)))
def test_a_mesh_has_the_jobs_servers_and_all_of_its_traffic(sizes: dict[str, int]) -> None:
    text = ",".join(f"{name}={size}" for name, size in (sizes | {"dp": 16}).items())
    servers = 2 * math.prod(sizes.values())
    mesh = JobSpec(("x",), 8 * servers, mesh=text).mesh_between_servers(8)
    assert servers_in(mesh) == servers
    assert sum(dimension.share for dimension in mesh) == pytest.approx(1)
