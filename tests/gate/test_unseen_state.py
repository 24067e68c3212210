"""What a stop still loses without a decline or a refusal."""

import pytest

from tests.gate.attempts import judge, run
from tests.gate.corpus import script
from tests.gate.test_checked_stops import UNNAMED
from tests.installed import needs

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]


def test_a_clock_excuses_no_hidden_variable_that_the_next_step_shows(tmp_path):
    habit = UNNAMED + "import time\ndef in_step(model): return print(time.time()) or count_up()"
    verdict, why = judge(tmp_path, script("habits", "Lightning", habit), [[4]])
    assert verdict == "fails" and "harmless=['clock']" in why


CACHED_SPLIT = """
import os
def cached(self, at):
    if not (file := folder / f"row-{self.order[at]}").exists():
        file.write_text(str(self.order[at] + DRAW))
    return {"x": torch.tensor([float(file.read_text()) / 100]), "labels": 0.0}
Data.__len__, Data.__getitem__ = lambda _: 12, cached
data.order = numpy.arange(12) + int(os.environ["HOCKET_ATTEMPT"])
"""


@pytest.mark.parametrize("draw", ["0", "torch.rand(1).item()"])
def test_a_cache_that_is_not_yet_full_hides_no_other_split(tmp_path, draw):
    job = run(tmp_path, script("habits", "Lightning", CACHED_SPLIT.replace("DRAW", draw)), [1])
    assert job.attempts == 2
    assert "other rows" in job.error


def test_such_a_cache_resumes_on_the_same_split(tmp_path):
    habit = CACHED_SPLIT.replace("DRAW", "torch.rand(1).item()").replace(
        'os.environ["HOCKET_ATTEMPT"]', "1"
    )
    job = run(tmp_path, script("habits", "Lightning", habit), [1])
    assert (job.attempts, job.error) == (2, "")
