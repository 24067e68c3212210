"""A stop must neither refuse an ordinary script, nor give an attempt what belonged to the last."""

import decimal
from pathlib import Path

import pytest

from tests.gate.test_lightning_saving import handler_restored  # noqa: F401
from tests.gate.test_lightning_settings import seed_forgotten  # noqa: F401
from tests.gate.test_state_outside_checkpoints import (
    AVERAGE,
    LIGHTNING,
    RECIPES,
    STEPS,
    TRAINER,
    train,
)
from tests.installed import needs

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

SCRATCH = """
import shutil, tempfile
shutil.rmtree(folder / "scratch", ignore_errors=True)
(folder / "scratch").mkdir()
scratch = tempfile.mkdtemp(dir=folder / "scratch")
"""
HOOK = """
def in_step(model):
    if not hasattr(model, "is_hooked"):
        model.a.register_forward_hook(lambda part, given, result: result * 2)
        model.is_hooked = True
    return 0.0
"""
HABITS = {
    "a global flag": """
def in_step(model):
    global is_warm
    was_warm, is_warm = is_warm, True
    return was_warm
""",
    "a hook that any step adds if it is missing": """
def in_step(model):
    if not hasattr(model, "handle"):
        model.handle = model.a.register_forward_hook(lambda part, given, result: result * 2)
    return 0.0
""",
    "a hook for each epoch, and a flag": """
def at_epoch_start(model):
    model.handle = model.a.register_forward_hook(lambda part, given, result: result * 2)
def at_epoch_end(model): model.handle.remove()
def in_step(model):
    model.is_odd = not getattr(model, "is_odd", False)
    return model.is_odd
""",
    "iterators at rest, and rows with a cache": """
class Row:
    kept = None
rows, done, waiting = [Row() for _ in range(300)], iter([]), (at for at in range(9))
for row in rows:
    row.others = rows
def in_step(model):
    rows[0].kept = rows[0].kept or object()
    return bool(done and waiting)
""",
    "a function of Cython's": """
from numpy.random import default_rng
def augment(data): return default_rng(0).random()
""",
    "many tokens": "data.tokens = torch.empty(1 << 25, dtype=torch.uint16).zero_()\n",
    "a log, a clock and a device": """
import datetime, threading
log = None
def in_step(model):
    global log
    log = log or open(folder / "log", "a")
    model.helper = getattr(model, "helper", None) or threading.Thread()
    now = datetime.datetime.now(datetime.UTC)
    model.took = now - getattr(model, "last", now)
    model.last, model.noted = now, [folder, model.a.weight.device]
    return log.write("step")
""",
    "data that opens its file": """
data.is_open, data.file = False, None
def augment(data):
    if not data.is_open:
        data.is_open, data.file = True, open(folder / "train.py")
    return data.file.seek(1)
""",
    "caches": """
data.cache, data.slots = {}, [None] * 3
def get(self, at):
    if self.slots[at] is None:
        self.slots[at] = self.cache.setdefault(at, {"x": torch.ones(1) * at, "labels": 0.0})
    return self.slots[at]
Data.__getitem__ = get
""",
    "a counter among settings": SCRATCH
    + """
SETTINGS |= {"run": {"steps": 0, "scratch": scratch}, "kind": torch.float32, "gone": {"a": 1}}
shared = SETTINGS["run"]
def in_step(model):
    open(SETTINGS["run"]["scratch"] + "/file", "w").close()
    shared["steps"] += 1
    SETTINGS["scale"] = 1.0 if shared["steps"] % 2 else 2.0
    if SETTINGS.pop("even", None) is None:
        SETTINGS["even"] = 5
    return SETTINGS["run"]["steps"] + SETTINGS["gone"].pop("a", 0) + SETTINGS.get("even", 0)
""",
}
HIDDEN_STATES = """
from transformers import BertConfig, BertModel
def set_up(model):
    sizes = {"hidden_size": 2, "num_attention_heads": 1, "intermediate_size": 1, "vocab_size": 1}
    model.bert = BertModel(BertConfig(num_hidden_layers=1, **sizes))
    vars(model)["parameters"] = torch.nn.Sequential(model.a, model.b).parameters  # the small ones
def in_step(model):
    found = model.bert(inputs_embeds=torch.ones(1, 1, 2), output_hidden_states=True)
    return found.hidden_states[1].max().item()
"""


def assert_no_stop_matters(folder: Path, recipe: str, habit: str) -> None:
    expected = train(folder / "whole", recipe, habit, range(0))
    assert train(folder / "often", recipe, habit, range(1, STEPS + 1)) == expected


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize("habit", HABITS)
def test_a_stop_does_it_no_harm(tmp_path: Path, recipe: str, habit: str) -> None:
    assert_no_stop_matters(tmp_path, recipe, HABITS[habit])


@pytest.mark.parametrize("recipe", RECIPES)
def test_a_script_may_keep_the_framework_s_optimizer(tmp_path: Path, recipe: str) -> None:
    habit = """
def set_up(model):
    model.optimizer = torch.optim.Adam(model.parameters(), 0.1)
    type(model).configure_optimizers = lambda self: self.optimizer
"""
    given = recipe.replace("None, data,", "None, data, optimizers=(model.optimizer, None),")
    assert_no_stop_matters(tmp_path, given, habit)


@needs("transformers")
@pytest.mark.parametrize("recipe", RECIPES)
def test_a_model_still_gives_its_hidden_states(tmp_path: Path, recipe: str) -> None:
    assert_no_stop_matters(tmp_path, recipe, HIDDEN_STATES)


@pytest.mark.parametrize("recipe", RECIPES)
def test_no_flag_is_restored_without_the_hook_that_it_stands_for(
    tmp_path: Path, recipe: str
) -> None:
    with pytest.raises(ValueError, match=r"trusted=\['model.a.hooks'\]"):
        train(tmp_path / "stopped", recipe, HOOK, range(4, 5))
    weights, _ = train(tmp_path / "stopped", recipe, HOOK, range(0), "model.is_hooked")
    assert weights == train(tmp_path / "whole", recipe, HOOK, range(0))[0]


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize(
    ("change", "name"),
    [
        ("def in_step(model):\n data.is_hard = True\n return 0.0", "is_hard"),
        ("def at_epoch_end(model): data.file = open(folder / 'train.py')", "file"),
    ],
    ids=["a flag", "a file"],
)
def test_what_loading_does_not_set_up_again_is_refused(
    tmp_path: Path, recipe: str, change: str, name: str
) -> None:
    with pytest.raises(ValueError, match=rf"could not save .*\.{name}"):
        train(tmp_path, recipe, HABITS["data that opens its file"] + change, range(4, 5))


@needs("transformers")
def test_what_is_trusted_stays_so_where_the_trainer_restores_callbacks(tmp_path: Path) -> None:
    habit = HOOK + 'options = {"restore_callback_states_from_checkpoint": True}\n'
    expected = train(tmp_path / "whole", TRAINER, habit, range(0))
    assert train(tmp_path / "often", TRAINER, habit, range(2, 6), "model.is_hooked") == expected


@needs("transformers")
def test_a_count_for_each_row_is_no_cache(tmp_path: Path) -> None:
    habit = """
data.loads = {}
def get(self, at):
    self.loads[at] = self.loads.get(at, 0) + 1
    return {"x": torch.ones(1) * self.loads[at], "labels": 0.0}
Data.__getitem__ = get
"""
    with pytest.raises(ValueError, match=r"train_dataset\.loads"):
        train(tmp_path, TRAINER, habit, range(1, 2))


@needs("transformers")
def test_the_seed_of_a_dataset_s_own_generator_matters(tmp_path: Path) -> None:
    habit = "data.rng = random.Random({})\ndef augment(data): return data.rng.random()\n"
    one, two = (train(tmp_path / seed, TRAINER, habit.format(seed), range(0)) for seed in "12")
    assert one != two


@pytest.mark.parametrize("recipe", RECIPES)
def test_a_cache_that_is_full_is_saved_once(tmp_path: Path, recipe: str) -> None:
    habit = """
data.cache = {}
def augment(data): return data.cache.setdefault(0, numpy.full(1 << 20, 255, "uint8"))[0]
if list(folder.glob("[lc]*")): raise KeyError("it has been stopped")
"""
    with pytest.raises(KeyError, match="stopped"):
        train(tmp_path, recipe, habit, range(5, 6))
    assert sum(file.stat().st_size for file in tmp_path.rglob("*")) < 1.5 * (1 << 20)


@pytest.mark.parametrize("recipe", RECIPES)
def test_a_temporary_folder_that_is_gone_is_refused(
    tmp_path: Path, recipe: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    habit = """
def in_step(model):
    model.folder = getattr(model, "folder", None) or tempfile.mkdtemp(dir=scratch)
    return open(model.folder + "/file", "w").write("")
"""
    with pytest.raises(ValueError, match=r"trusted=\['model.folder'\]"):
        train(tmp_path / "stopped", recipe, SCRATCH + habit, range(4, 5))
    weights, _ = train(tmp_path / "stopped", recipe, SCRATCH + habit, range(0), "model.folder")
    assert weights == train(tmp_path / "whole", recipe, SCRATCH + habit, range(0))[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like any other number")
@pytest.mark.parametrize("recipe", RECIPES)
def test_a_number_that_belongs_to_one_attempt_does_not_come_back(
    tmp_path: Path, recipe: str
) -> None:
    habit = """
process = random.SystemRandom().getrandbits(60)
def in_step(model):
    model.owner = getattr(model, "owner", process)
    return model.owner == process
"""
    assert_no_stop_matters(tmp_path, recipe, habit)


HOOKS = {
    "added by a step": """
def in_step(model):
    global count
    if (count := count + 1) == 2:
        model.a.register_forward_hook(double)
    return 0.0
""",
    "added by each epoch": "def at_epoch_start(model): model.a.register_forward_hook(double)",
    "removed": """
def set_up(model): model.handle = model.a.register_forward_hook(double)
def in_step(model):
    global count
    if (count := count + 1) == 2:
        model.handle.remove()
    return 0.0
""",
}


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize("way", HOOKS)
def test_no_run_goes_on_with_other_hooks(tmp_path: Path, recipe: str, way: str) -> None:
    habit = "def double(part, given, result): return result * 2\n" + HOOKS[way]
    for stops_at in range(4, 5), range(1, 2):  # and the refused step is not saved
        with pytest.raises(ValueError, match=r"trusted=\['model.a.hooks'\]"):
            train(tmp_path, recipe, habit, stops_at)
    assert train(tmp_path, recipe, habit, range(0), "model.a.hooks")[1] == STEPS - 4 + 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a flag for a message")
@pytest.mark.parametrize("recipe", RECIPES)
def test_what_a_flag_stands_for_is_not_lost_in_silence(tmp_path: Path, recipe: str) -> None:
    habit = """
import decimal
decimal.setcontext(decimal.Context())  # as a new process has it
def in_step(model):
    global is_warm
    if not is_warm:
        is_warm = decimal.setcontext(decimal.BasicContext) is None
    return decimal.getcontext().prec
"""
    with decimal.localcontext():
        assert_no_stop_matters(tmp_path, recipe, habit)


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize("way", ["register_hook", "register_post_accumulate_grad_hook"])
def test_no_flag_is_restored_without_its_hook_on_a_parameter(
    tmp_path: Path, recipe: str, way: str
) -> None:
    habit = f"""
def in_step(model):
    global is_warm
    is_warm = is_warm or bool(model.a.weight.{way}(lambda given: None))
    return 0.0
"""
    with pytest.raises(ValueError, match=r"could not save .*model\.a\.weight\.hooks"):
        train(tmp_path, recipe, habit, range(4, 5))


@needs("lightning")
@pytest.mark.parametrize("stops_at", [range(0), range(STEPS, STEPS + 1)], ids=["in", "before"])
@pytest.mark.parametrize("more", ["", 'options = {"max_steps": 8}', AVERAGE], ids=range(3))
def test_a_run_that_is_killed_in_its_last_hook_is_not_trained_again(
    tmp_path: Path, stops_at: range, more: str
) -> None:
    habit = """
def in_step(model):
    global count
    return (count := count + 1)
def at_end(model):
    model.a.weight.data.add_(count + random.random() + model.current_epoch)
    if not (folder / "killed").exists():
        (folder / "killed").touch()
        raise SystemExit
"""
    (tmp_path / "killed").touch()
    expected = train(tmp_path, LIGHTNING, habit + more, range(0))
    for _ in "the run", "one more attempt, which calls no hook again":
        assert train(tmp_path / "cut", LIGHTNING, habit + more, stops_at) == expected
        expected = expected[0], 1
