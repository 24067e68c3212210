"""Scripts that a rule against some loss of state once harmed, and what sparing them costs."""

from contextlib import suppress
from pathlib import Path

import pytest

from tests.gate.test_lightning_saving import handler_restored  # noqa: F401
from tests.gate.test_lightning_settings import seed_forgotten  # noqa: F401
from tests.gate.test_scripts_that_set_up_late import assert_no_stop_matters
from tests.gate.test_state_outside_checkpoints import LIGHTNING, RECIPES, STEPS, train
from tests.installed import needs

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore")]


@pytest.mark.parametrize("recipe", RECIPES)
def test_no_flag_is_restored_without_its_hook_beside_the_model(tmp_path: Path, recipe: str) -> None:
    habit = """
teacher = torch.nn.Identity()
def in_step(model):
    if not hasattr(model, "is_hooked"):
        model.handle = teacher.register_forward_hook(lambda part, given, result: result * 2)
        model.is_hooked = True
    return teacher(1.0)
"""
    with pytest.raises(ValueError, match=r"trusted=\['model.is_hooked'\]"):
        train(tmp_path, recipe, habit, range(4, 5))


KILLED = """
def at_end(model):
    if not (folder / "killed").exists():
        (folder / "killed").touch()
        raise SystemExit
    model.a.weight.data.lerp_(getattr(model, "initial", model.b.weight.data), 0.5)
"""
BEFORE_A_KILL = {
    "a meter": "def at_epoch_start(model): model.meter = Noise()",
    "a lazy layer": "def set_up(model): model.a = torch.nn.LazyLinear(1)",
    "a copy of the first weights": """
import lightning
class First(lightning.Callback):
    def on_train_start(self, trainer, model): model.initial = model.a.weight.detach().clone()
callbacks = [First()]
""",
}


@needs("lightning")
@pytest.mark.parametrize("habit", BEFORE_A_KILL)
def test_a_kill_in_the_last_hook_changes_no_weight(tmp_path: Path, habit: str) -> None:
    (tmp_path / "killed").touch()
    script = KILLED + BEFORE_A_KILL[habit]
    expected, _ = train(tmp_path, LIGHTNING, script, range(0))
    assert train(tmp_path / "cut", LIGHTNING, script, range(0))[0] == expected


@needs("lightning")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its last hook may need the meter")
def test_no_run_that_is_killed_in_its_last_hook_is_trained_again(tmp_path: Path) -> None:
    assert train(tmp_path, LIGHTNING, KILLED + BEFORE_A_KILL["a meter"], range(0))[1] == STEPS + 1


METER = """
import collections, itertools
Out = collections.namedtuple("Out", "loss")
class Meter:
    def __init__(self): self.seen = collections.deque(maxlen=2)
    def add(self, value): return self.seen.append(value) or sum(self.seen)
"""
ROWS = """
class Row:
    def __init__(self): self.ids, self.is_loaded, self.weight = [], False, 0
"""
KEPT = {
    "meters by name": """
def at_epoch_start(model): model.meters = collections.defaultdict(Meter)
def in_step(model): return model.meters["loss"].add(random.random())
""",
    "a logger of meters": """
class Logger:
    def __init__(self): self.meters = collections.defaultdict(Meter)
def at_epoch_start(model):
    model.log_of_epoch = Logger()
    model.rate = model.log_of_epoch.meters["rate"]
def in_step(model):
    meters = model.log_of_epoch.meters
    return meters["loss"].add(random.random()) + model.rate.add(1) + meters["rate"].add(2)
""",
    "sums with a factory": """
def at_epoch_start(model): model.sums = collections.defaultdict(lambda: 1.0)
def in_step(model):
    model.sums[len(model.sums)] += 1
    return sum(model.sums.values())
""",
    "named outputs": """
def at_epoch_start(model): model.outputs, model.last = [], None
def in_step(model):
    before, model.last = model.last or Out(0), Out(random.random())
    model.outputs.append(model.last)
    return before.loss + sum(each.loss for each in model.outputs)
""",
    "outputs of a library's for a log": """
def at_epoch_start(model): model.outputs = []
def in_step(model): return model.outputs.append(torch.distributions.Normal(0, 1)) or 0.0
""",
    "a count": """
def set_up(model): model.ticks = model.same = itertools.count(1, 2)
def in_step(model): return next(model.ticks) + next(model.same)
""",
    "a second optimizer": """
scale = torch.nn.Parameter(torch.ones(1))
second = torch.optim.Adam([scale], 0.1)
def in_step(model):
    scale.square().backward(), second.step(), second.zero_grad()
    second.param_groups[0]["lr"] *= 2
    return scale.item()
""",
    "an optimizer for each epoch": """
def at_epoch_start(model): model.second = torch.optim.Adam([model.b.bias], 0.1)
def in_step(model):
    model.b.bias.grad = torch.rand(1)
    return model.second.step() or model.second.zero_grad() or 0.0
""",
    "a hook that each epoch adds again": """
def at_epoch_start(model):
    for each in model.parameters():
        each.register_hook(lambda gradient: gradient.clamp(-0.1, 0.1))
""",
    "rows that note that they are loaded": ROWS
    + """
rows = [Row() for _ in range(300)]
def in_step(model):
    if not rows[0].is_loaded:
        rows[0].ids, rows[0].is_loaded = [1], True
    return rows[0].ids[0]
""",
}


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize("habit", KEPT)
def test_a_stop_changes_no_weight(tmp_path: Path, recipe: str, habit: str) -> None:
    assert_no_stop_matters(tmp_path, recipe, METER + KEPT[habit])


@needs("lightning")
@pytest.mark.parametrize("bits", [70, 50])
def test_a_count_may_begin_far_from_the_last_attempt_s(tmp_path: Path, bits: int) -> None:
    habit = f"""
def set_up(model):
    model.ids = itertools.count(-(folder / "last").exists() << {bits})
def in_step(model): return next(model.ids)
"""
    assert_no_stop_matters(tmp_path, LIGHTNING, METER + habit)


@needs("lightning")
def test_the_framework_s_optimizer_may_have_others_in_a_list(tmp_path: Path) -> None:
    habit = """
class Both(torch.optim.Optimizer):
    def __init__(self, parts):
        self.parts = parts
        super().__init__([part.param_groups[0] for part in parts], {})
    def step(self, closure): closure(), [part.step() for part in self.parts]
    def state_dict(self): return {"parts": [part.state_dict() for part in self.parts]}
    def load_state_dict(self, state):
        for part, each in zip(self.parts, state["parts"]): part.load_state_dict(each)
def configure(model):
    model.parts = [torch.optim.Adam(part.parameters(), 0.1) for part in (model.a, model.b)]
    return Both(model.parts)
def set_up(model): type(model).configure_optimizers = configure
def after(model): return str(torch.load(path)["hocket_progress"]).count("exp_avg")
"""
    assert_no_stop_matters(tmp_path, LIGHTNING, habit)
    assert train(tmp_path / "once", LIGHTNING, habit, range(0))[0][1] == 0  # so it is saved once


@pytest.mark.parametrize("recipe", RECIPES)
def test_an_optimizer_that_has_gained_a_group_is_refused(tmp_path: Path, recipe: str) -> None:
    habit = """
def set_up(model): model.second = torch.optim.Adam([model.b.bias])
def at_epoch_end(model):
    if len(model.second.param_groups) == 1:
        model.second.add_param_group({"params": [model.a.bias]})
"""
    with pytest.raises(ValueError, match=r"trusted=\['model.second.param_groups'\]"):
        train(tmp_path, recipe, habit, range(4, 5))


OF_VALIDATION = """
import lightning
class Watch(lightning.Callback):
    def on_validation_start(self, trainer, model):
        if not model.a._forward_hooks:
            model.a.register_forward_hook(hook)
callbacks, options = [Watch()], {"num_sanity_val_steps": 0}
def set_up(model):
    type(model).validation_step = lambda *unused: None
    type(model).val_dataloader = lambda self: [0]
"""


@needs("lightning")
def test_a_validation_may_add_a_hook_that_only_looks(tmp_path: Path) -> None:
    habit = OF_VALIDATION + "def hook(part, given, result): print(result)"
    assert_no_stop_matters(tmp_path, LIGHTNING, habit)


STILL_REFUSED = {
    "a validation's hook": OF_VALIDATION + "def hook(part, given, result): return result * 2",
    "a mask for each epoch": """
def at_epoch_start(model):
    mask = torch.rand(1)
    model.a.register_forward_hook(lambda part, given, result: result * mask)
""",
    "iterators in a list": """
def at_epoch_start(model): model.a.its = [iter(range(3))]
def in_step(model): return next(model.a.its[0])
""",
}


@needs("lightning")
@pytest.mark.parametrize("habit", STILL_REFUSED)
def test_what_is_not_so_harmless_is_refused(tmp_path: Path, habit: str) -> None:
    with pytest.raises(ValueError, match=r"could not save .*model\.a\."):
        train(tmp_path, LIGHTNING, STILL_REFUSED[habit], range(4, 5))


@needs("lightning")
def test_only_a_sample_of_many_objects_is_looked_at(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    seen: dict[int, None] = {}
    monkeypatch.setattr(
        "hocket.gate.plain_values.fields_of", lambda it: seen.update({id(it): None}) or {}
    )
    habit = "def set_up(model): model.rows = [Noise() for _ in range(20_000)]"
    train(tmp_path, LIGHTNING, habit, range(0))
    assert 0 < len(seen) < 5_000


UNSEEN = {
    "a library's objects that an epoch collects": """
import fractions
def at_epoch_start(model): model.outputs = []
def in_step(model): return model.outputs.append(fractions.Fraction(1)) or len(model.outputs)
""",
    "a hook that piles up": """
def at_epoch_start(model): model.a.weight.register_hook(lambda gradient: gradient * 2)
""",
    "a validation's hook that works in place": OF_VALIDATION
    + "def hook(part, given, result): result.mul_(2)",
    "a row's flag": ROWS
    + """
rows = [Row() for _ in range(300)]
def in_step(model):
    was_loaded, rows[0].is_loaded = rows[0].is_loaded, True
    return was_loaded
""",
    "a row beside the sample": ROWS
    + """
def set_up(model): model.rows = [Row() for _ in range(5000)]
def in_step(model):
    model.rows[1].weight += 1
    return model.rows[1].weight
""",
}


@needs("lightning")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a harmless habit")
@pytest.mark.parametrize("habit", UNSEEN)
def test_nothing_is_lost_in_silence(tmp_path: Path, habit: str) -> None:
    with suppress(ValueError):
        assert_no_stop_matters(tmp_path, LIGHTNING, UNSEEN[habit])
