"""Lists that are merged by their ranges read just as if every name had been sorted."""

from hypothesis import example, given, settings
from hypothesis import strategies as st

from hocket.model import hostlist


@st.composite
def runs(draw):
    stem, width = draw(st.sampled_from(["n", "gpu-", "10.0.3.", ""])), draw(st.integers(1, 3))
    first, domain = (
        draw(st.sampled_from([0, 1, 7, 95, 998])),
        draw(st.sampled_from(["", "", ".org"])),
    )
    return [f"{stem}{n:0{width}}{domain}" for n in range(first, first + draw(st.integers(1, 12)))]


@settings(deadline=None)
@given(st.lists(st.lists(runs() | st.just(["n"]), min_size=1, max_size=3), max_size=4))
@example([[[f"a-long-name{n}.example.org" for n in range(9000)]]])
def test_merging_lists_gives_what_sorting_their_names_does(parts):
    lists = [[name for run in part for name in run] for part in parts]
    names = [name for own in lists for name in own]
    expected = hostlist.compress(hostlist.in_order(names))
    assert hostlist.merged(map(hostlist.shortest, lists)) == expected
    assert hostlist.merged(names) == expected
