"""What a stop still loses without a decline or a refusal."""

import pytest

from tests.gate.attempts import judge, run
from tests.gate.corpus import script
from tests.gate.test_by_rank import HOLDER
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


@known_bug("only the script knows how to save it")
def test_a_rank_gets_back_its_own_of_what_cannot_be_pickled(tmp_path):
    habit = "import threading" + HOLDER.format(
        first="dict(place=0, lock=threading.Lock())",
        save="self.parts['place']",
        load="self.parts['place'] = saved",
        step="holder.parts['place'] += 1 + rank",
        result="holder.parts['place']",
    )
    verdict, _ = judge(tmp_path, script("habits", "Lightning", habit), [[3]], ranks=2)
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


@known_bug("they are found again by their places, which the load has changed")
def test_a_rank_gets_back_its_own_order_of_a_list_that_the_load_sorts(tmp_path):
    habit = HOLDER.format(
        first="SHARDS",
        save="[it.number for it in self.parts]",
        load="self.parts.sort(key=lambda it: saved.index(it.number))",
        step="pass",
        result="holder.parts",
    )
    shards = "SHARDS = [Shard(number=it, weight=it) for it in (rank, 1 - rank)]\n"
    text = script("habits", "Lightning", habit.replace("class Reader", shards + "class Reader"))
    verdict, _ = judge(tmp_path, text, [[3]], ranks=2)
    with the_bug():
        assert verdict != "wrong"
