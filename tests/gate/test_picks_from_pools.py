"""A rank's pick does not spoil the member that the load has picked for the first rank."""

import pytest

from tests.gate.attempts import judge
from tests.gate.corpus import script
from tests.gate.test_by_rank import HOLDER
from tests.installed import needs

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]

CASES = {
    "another pool than the first rank's": {
        "first": "[Shard(number=0), Shard(number=1)]; "
        "self.more = [Shard(number=2), Shard(number=3)]; "
        "self.taken = (self.more if rank else self.parts)[0]",
        "result": "holder.parts, holder.more, holder.taken",
    },
    "a pool within a pick": {
        "first": "[Shard(all=[Shard(number=at), Shard(number=at + 1)]) for at in (0, 2)]; "
        "self.more = self.parts[0]; self.taken = self.more.all[rank]",
    },
}
WHOLE = {
    "save": "(self.parts, self.more, self.taken)",
    "load": "self.parts, self.more, self.taken = saved",
    "step": "pass",
    "result": "holder.parts, holder.more",
}


@pytest.mark.parametrize("case", CASES)
def test_no_pool_is_spoilt_by_a_pick_from(tmp_path, case):
    text = script("habits", "Lightning", HOLDER.format(**WHOLE | CASES[case]))
    assert judge(tmp_path, text, [[3, 5]], ranks=2) == ("exact", "")


def test_a_rank_gets_back_its_pick_from_a_pool_within_a_pick(tmp_path):
    case = WHOLE | CASES["a pool within a pick"] | {"result": "holder.taken"}
    text = script("habits", "Lightning", HOLDER.format(**case))
    assert judge(tmp_path, text, [[3, 5]], ranks=2) == ("exact", "")


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_pick_from_a_list_that_is_kept_is_still_in_it(tmp_path, ranks):
    habit = HOLDER.format(
        first="POOL[rank]; keep.append('POOL')",
        save="[it is self.parts for it in POOL].index(True)",
        load="self.parts = POOL[saved]",
        step="holder.parts.number += 10",
        result="POOL",
    )
    habit = habit.replace("class Reader", "POOL = [Shard(number=0), Shard(number=1)]\nclass Reader")
    if ranks == 1:
        habit = habit.replace('dict(strategy="ddp", devices=2), int(os.environ["RANK"])', "{}, 0")
    text = script("habits", "Lightning", habit)
    assert judge(tmp_path, text, [[3, 5], [4]], ranks=ranks) == ("exact", "")


def test_an_optimizer_is_made_from_what_a_kept_value_was_at_first(tmp_path):
    habit = """
keep.append("model.rate")
def set_up(model): model.rate = 0.1
def in_step(model):
    model.rate /= 2
    return model.first_rate
"""
    edit = (
        "        parts = [self] if",
        "        self.first_rate = self.rate\n        parts = [self] if",
    )
    text = script("habits", "Lightning", habit, edits=[edit])
    assert judge(tmp_path, text, [[4]]) == ("exact", "")
