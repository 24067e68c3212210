"""A stop is declined if the script's hooks would not give each rank back what it had."""

import pytest

from tests.gate.attempts import judge, run
from tests.gate.corpus import script
from tests.gate.test_by_rank import HOLDER, WHOLE
from tests.installed import needs
from tests.known_bugs import known_bug, the_bug

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]

COUNTS = WHOLE | {"first": "0", "step": "holder.parts += 1 + rank"}
GATHERED = COUNTS | {
    "save": "torch.distributed.gather_object(self.parts, a := None if rank else [0, 0]) or a",
    "load": "self.parts = saved[rank]",
}
TAIL = WHOLE | {"first": "[]", "save": "self.parts[-2:]", "step": "holder.parts.append(rank)"}
ALONE = 'dict(strategy="ddp", devices=2), int(os.environ["RANK"])', "{}, 0"


def lightning(case, more=""):
    return script("habits", "Lightning", HOLDER.format(**case) + more)


@pytest.mark.parametrize(
    "case",
    [
        GATHERED,
        COUNTS | {"save": "None if rank else self.parts", "load": "self.parts = saved or 0"},
        COUNTS | {"save": "{} if rank else dict(n=self.parts)", "load": "self.parts = saved['n']"},
    ],
    ids=["gathered", "None", "a key"],
)
def test_parts_that_may_be_meant_for_one_load_decline(tmp_path, case):
    verdict, why = judge(tmp_path, lightning(case), [[3]], ranks=2)
    assert verdict == "declined" and why.startswith("first_rank may hold")


def test_the_script_may_ask_for_lightning_s_way(tmp_path):
    text = lightning(GATHERED, "harmless.append('first_rank')")
    assert judge(tmp_path, text, [[3, 5]], ranks=2) == ("exact", "")


@pytest.mark.parametrize(("load", "ranks"), [("self.parts = saved", 2), ("self.parts += saved", 1)])
def test_hooks_that_lose_values_decline_until_those_are_kept(tmp_path, load, ranks):
    text = lightning(TAIL | {"load": load})
    text = text.replace(*ALONE) if ranks == 1 else text
    job = run(tmp_path / "lost", text, [3], ranks=ranks)
    assert "Holder.parts gets back fewer" in job.declines[0] and job.attempts == 1
    assert "Holder.parts gets back fewer" in job.objections[-1][1]
    kept = "keep.append('Holder.parts')\n" + text
    assert judge(tmp_path, kept, [[3, 5]], ranks=ranks) == ("exact", "")


def test_so_do_hooks_that_give_back_as_many_values_but_others(tmp_path):
    case = TAIL | {"save": "len(self.parts)", "load": "self.parts = [1] * saved"}
    verdict, why = judge(tmp_path, lightning(case).replace(*ALONE), [[3]])
    assert verdict == "declined" and "Holder.parts gets back fewer" in why


def test_and_those_whose_load_needs_a_file(tmp_path):
    case = TAIL | {"load": "open(os.devnull).close(); self.parts = saved"}
    verdict, why = judge(tmp_path, text := lightning(case).replace(*ALONE), [[3]])
    assert verdict == "declined" and "Holder.parts is loaded by hooks that cannot be tried" in why
    assert judge(tmp_path / "kept", "keep.append('Holder.parts')\n" + text, [[3]]) == ("exact", "")


def test_at_a_forced_end_their_checkpoint_is_marked(tmp_path):
    run(tmp_path, lightning(TAIL), [3], ranks=2, force=True, most_attempts=1)
    job = run(tmp_path, lightning(TAIL), ranks=2)
    assert "cannot be resumed exactly, because of Holder.parts" in job.error


def test_the_trial_load_changes_no_file(tmp_path):
    load = "self.parts = saved; os.remove('other') if rank else torch.save(0, 'written')"
    (tmp_path / "other").touch()
    job = run(tmp_path, lightning(COUNTS | {"load": load}), ranks=2)
    assert not job.error and (tmp_path / "other").exists() and not (tmp_path / "written").exists()


EXPORTED = """
import transformers
class Holder(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
    def __init__(self): self.seen = []
    def state(self): return {"args": {}, "attributes": {"seen": self.seen[-2:]}}
callbacks.append(holder := Holder())
def in_step(model): return holder.seen.append(1) or 0
def after(model): return holder.seen
"""


def test_under_the_trainer_a_state_that_loses_values_declines(tmp_path):
    job = run(tmp_path, script("habits", "Trainer", EXPORTED), [4])
    assert "Holder.seen gets back fewer" in job.declines[0]


EXTRA_STATE = """
import os
def get(self): return torch.tensor(self.total)
def put(self, saved): self.total = int(saved)
Net.get_extra_state, Net.set_extra_state = get, put
def set_up(model): model.total = 0
def in_step(model):
    model.total += 1 + int(os.environ["RANK"])
    return 0
def after(model): return model.total
"""


@pytest.mark.parametrize("framework", ["Lightning", "Trainer"])
def test_each_rank_gets_back_a_layer_s_extra_state(tmp_path, framework):
    ddp = "options = dict(strategy='ddp', devices=2)" * (framework == "Lightning")
    text = script("habits", framework, EXTRA_STATE + ddp)
    assert judge(tmp_path, text, [[3]], ranks=2) == ("exact", "")


SOUND = """
import lightning, os
class Loader(torch.utils.data.DataLoader):
    def state_dict(self): return {}
    def load_state_dict(self, state): self.read_ahead = None
options, rank = dict(strategy="ddp", devices=2), int(os.environ["RANK"])
class Usual(lightning.Callback):
    def __init__(self):
        self.best, self.recent, self.spent_s = torch.tensor(9.0), [], 0.0
        self.loader, self.draws = Loader(range(99)), numpy.random.default_rng(rank)
    def state_dict(self):
        return dict(
            best=float(self.best), recent=torch.tensor(self.recent), spent_s=self.spent_s + 1,
            loader=self.loader.state_dict(), draws=self.draws.bit_generator.state,
        )
    def load_state_dict(self, state):
        self.best, self.recent = state["best"], state["recent"].tolist()
        self.spent_s, self.draws.bit_generator.state = state["spent_s"], state["draws"]
        self.loader.load_state_dict(state["loader"])
callbacks.append(usual := Usual())
def in_step(model):
    usual.loader.read_ahead = [1, 2]
    return usual.recent.append(int(usual.draws.integers(9))) or 0
def after(model): return usual.recent
"""


def test_hooks_that_change_the_form_of_values_decline_nothing(tmp_path):
    text = script("habits", "Lightning", SOUND)
    assert judge(tmp_path, text, [[3, 5]], ranks=2) == ("exact", "")


@known_bug("a load may rightly convert objects, so only their number is compared")
def test_hooks_that_give_back_as_many_objects_but_others_decline(tmp_path):
    case = TAIL | {"step": "holder.parts.append(torch.ones(()))", "save": "len(self.parts)"}
    case["load"] = "self.parts = [torch.zeros(())] * saved"
    verdict, _ = judge(tmp_path, lightning(case).replace(*ALONE), [[3]])
    with the_bug():
        assert verdict != "wrong"
