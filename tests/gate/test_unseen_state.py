"""What a stop still loses without a decline or a refusal."""

import pytest

from tests.gate.attempts import judge, run
from tests.gate.corpus import script
from tests.gate.test_by_rank import HOLDER, IN_PLACE, WHOLE
from tests.gate.test_checked_stops import UNNAMED
from tests.installed import needs
from tests.known_bugs import known_bug, the_bug

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]


@known_bug("other results may come from the clock, so they only get a warning")
def test_a_clock_excuses_no_hidden_variable_that_the_next_step_shows(tmp_path):
    habit = UNNAMED + "import time\ndef in_step(model): return print(time.time()) or count_up()"
    verdict, _ = judge(tmp_path, script("habits", "Lightning", habit), [[4]])
    with the_bug():
        assert verdict != "wrong"


CACHED_SPLIT = """
import os
def cached(self, at):
    if not (file := folder / f"row-{self.order[at]}").exists():
        file.write_text(str(self.order[at] + DRAW))
    return {"x": torch.tensor([float(file.read_text()) / 100]), "labels": 0.0}
Data.__len__, Data.__getitem__ = lambda _: 12, cached
data.order = numpy.arange(12) + int(os.environ["HOCKET_ATTEMPT"])
"""


@pytest.mark.parametrize(
    "draw",
    ["0", pytest.param("torch.rand(1).item()", marks=known_bug("its rows cannot be sampled"))],
)
def test_a_cache_that_is_not_yet_full_hides_no_other_split(tmp_path, draw):
    job = run(tmp_path, script("habits", "Lightning", CACHED_SPLIT.replace("DRAW", draw)), [1])
    assert job.attempts == 2
    with the_bug():
        assert "other rows" in job.error


DERIVED = {
    "first": "rank; self.twice = 2 * rank",
    "save": "self.parts",
    "load": "self.parts, self.twice = saved, 2 * saved",
    "step": "pass",
    "result": "holder.twice",
}
LOCKED = {
    "first": "dict(place=0, locks=[threading.Lock(), threading.Lock()])",
    "save": "self.parts['place']",
    "load": "self.parts['place'] = saved",
    "step": "holder.parts['place'] += 1 + rank",
    "result": "holder.parts['place']",
}


@known_bug("only the script could make it, so the log only names it")
@pytest.mark.parametrize("case, name", [(DERIVED, "twice"), (LOCKED, "parts")])
def test_a_rank_gets_back_what_only_its_load_can_make(tmp_path, case, name):
    text = script("habits", "Lightning", "import threading" + HOLDER.format(**case))
    verdict, _ = judge(tmp_path, text, [[3]], ranks=2)
    assert f"first rank's Holder.{name}, and" in (tmp_path / "0/output").read_text()
    with the_bug():
        assert verdict != "wrong"


@known_bug("they have no order by which to find them again")
def test_a_rank_gets_back_the_objects_in_a_set(tmp_path):
    text = script("habits", "Lightning", HOLDER.format(**IN_PLACE | {"first": "{Reader()}"}))
    verdict, _ = judge(tmp_path, text, [[3]], ranks=2)
    with the_bug():
        assert verdict != "wrong"


MISTAKEN = {
    "two objects deep": WHOLE
    | {
        "first": "Shard(inner=Reader())",
        "step": "holder.parts.inner.place += 1 + rank",
        "result": "holder.parts.inner.place",
    },
    "a pick among plain lists": {
        "first": "[[0], [0]]; self.one = self.parts[rank]",
        "save": "(self.parts, self.one)",
        "load": "self.parts, self.one = saved",
        "step": "holder.one[0] += 1",
        "result": "holder.parts",
    },
    "summed into an object that only the first rank's load makes": {
        "first": "collections.defaultdict(Reader)",
        "save": "total(self.parts[0].place)",
        "load": "if not rank: self.parts[0].place = saved",
        "step": "holder.parts[0].place += 1 + rank",
        "result": "total(holder.parts[0].place)",
    },
    "gathered, and dealt out anew": {
        "first": "[]",
        "save": "sum(gather([(it.rank, it.at) for it in self.parts]), [])",
        "load": "self.parts = [Shard(rank=it, at=at) for it, at in saved[rank::2]]",
        "step": "holder.parts = holder.parts or [Shard(rank=rank, at=at) for at in range(2)]",
        "result": "sorted(sum(gather([(it.rank, it.at) for it in holder.parts]), []))",
    },
    "a count, beside a lock and the attempt's own pid": {
        "first": "dict(count=0, lock=__import__('threading').Lock(), pid=os.getpid())",
        "save": "self.parts['count']",
        "load": "self.parts['count'] = saved",
        "step": "holder.parts['count'] += 1",
        "result": "holder.parts['count'], holder.parts['pid'] == os.getpid()",
    },
}


@known_bug("putting attributes back is no substitute for the script's load")
@pytest.mark.parametrize("case", MISTAKEN)
def test_a_rank_resumes_rightly_with_state_that_is(tmp_path, case):
    text = script("habits", "Lightning", HOLDER.format(**MISTAKEN[case]))
    verdict, _ = judge(tmp_path, text, [[3]], ranks=2)
    with the_bug():
        assert verdict != "wrong"
