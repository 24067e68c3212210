"""Habits of training scripts that keep state outside the checkpoint, under both frameworks.

Each attempt runs its script anew, so that it inherits no variable from the one before.
"""

import runpy
import signal
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from tests.gate.test_lightning_saving import handler_restored  # noqa: F401
from tests.gate.test_lightning_settings import seed_forgotten  # noqa: F401
from tests.installed import needs

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

STEPS = 9  # in three epochs

START = """
import copy, random, numpy, torch
SETTINGS, count, is_warm, workers, options, callbacks = {"scale": 1.0}, 0, False, 0, {}, []

class Noise:
    strength = 0.1
    def __call__(self, x): return x + self.strength * random.random()

class Data(torch.utils.data.Dataset):
    def __init__(self):
        self.order, self.transforms, self.rng = numpy.arange(3), [Noise()], None
    def __len__(self): return 3
    def __getitem__(self, at):
        x = self.transforms[0](self.order[at]) + augment(self)
        return {"x": torch.tensor([x]).float(), "labels": 0.0}

class Net(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.a, self.b = torch.nn.Linear(1, 1), torch.nn.Linear(1, 1)
    def forward(self, x, labels):
        step()
        x = x * SETTINGS["scale"] + torch.rand(()) + in_step(self)
        return {"loss": self.b(self.a(x)).square().sum()}

def nothing(*unused): return 0.0
augment = in_step = set_up = at_epoch_start = at_epoch_end = at_end = after = nothing
data, sampler = Data(), None
"""
LIGHTNING = """
import lightning
from hocket.gate.lightning_saving import SaveOnSignal

class Model(Net, lightning.LightningModule):
    def training_step(self, batch, at):
        if self.automatic_optimization:
            return self(**batch)
        self.manual_backward(self(**batch)["loss"])
        for optimizer in self.optimizers()[: 2 if at == 2 else 1]:
            optimizer.step(), optimizer.zero_grad()
    def on_train_epoch_start(self): at_epoch_start(self)
    def on_train_epoch_end(self): at_epoch_end(self)
    def on_train_end(self): at_end(self)
    def configure_optimizers(self):
        parts = [self] if self.automatic_optimization else [self.a, self.b]
        return [torch.optim.Adam(part.parameters(), 0.1) for part in parts]

random.seed(0), numpy.random.seed(0), torch.manual_seed(0)
set_up(model := Model())
path = folder / "last"
callbacks = [SaveOnSignal(path, trusted), *callbacks]
loader = torch.utils.data.DataLoader(data, sampler=sampler, num_workers=workers)
trainer = lightning.Trainer(barebones=True, callbacks=callbacks, max_epochs=3, **options)
trainer.fit(model, loader, ckpt_path=path if path.exists() else None)
"""
TRAINER = """
from transformers import Trainer, TrainerCallback, TrainingArguments
from hocket.gate.huggingface_saving import SaveOnSignal, last_checkpoint

class Start(TrainerCallback):
    def on_epoch_begin(self, *unused, model, **more): at_epoch_start(model)
class End(TrainerCallback):
    def on_epoch_end(self, *unused, model, **more): at_epoch_end(model)

random.seed(0), numpy.random.seed(0), torch.manual_seed(0)
set_up(model := Net())
callbacks += [Start()] * (at_epoch_start != nothing) + [End()] * (at_epoch_end != nothing)
arguments = TrainingArguments(
    folder, per_device_train_batch_size=1, learning_rate=0.1, use_cpu=True, disable_tqdm=True,
    dataloader_num_workers=workers, **options
)
trainer = Trainer(model, arguments, None, data, callbacks=[*callbacks, SaveOnSignal(trusted)])
trainer.train(resume_from_checkpoint=last_checkpoint(folder))
"""
END = "\nresult = [each.item() for each in model.parameters()], after(model)\n"

OF_BOTH = {
    "data changed in its place": """
shared = data.order
def at_epoch_start(model): numpy.random.shuffle(shared)
def at_epoch_end(model): data.transforms[0].strength += 1
""",
    "own generators": """
data.rng = numpy.random.default_rng(0)
def augment(data): return data.rng.random()
def set_up(model):
    model.own = [torch.Generator().manual_seed(1), random.Random(2), numpy.random.RandomState(3)]
def in_step(model):
    return torch.rand((), generator=model.own[0]) + model.own[1].random() + model.own[2].rand()
""",
    "a generator that is made as it loads": """
def augment(data):
    data.rng = data.rng or random.Random(0)
    return data.rng.random()
""",
    "a generator in workers": """
data.rng, workers = random.Random(0), 1
def augment(data): return data.rng.random()
""",
    "variables": """
def counter(calls=0):
    def call():
        nonlocal calls
        return (calls := calls + 1)
    return call
call = counter()
def in_step(model):
    global count
    count += 1
    return count + call()
def at_epoch_end(model):
    SETTINGS["scale"] *= 2
    Noise.strength += 1
""",
    "a copy of the model": """
class Teacher:
    def __init__(self, model): self.model = copy.deepcopy(model)
def set_up(model): model.teacher = Teacher(model.a)
def in_step(model):
    return model.teacher.model.weight.data.lerp_(model.a.weight.data, 0.5).item()
def after(model): return model.teacher.model.weight.item()
""",
    "an object that each epoch makes": """
class Meter:
    __slots__ = ("total",)
    def __init__(self): self.total = 0.0
def at_epoch_start(model): model.meter = Meter()
def in_step(model):
    model.meter.total += 1
    return model.meter.total
""",
    "own objects in a library's containers": """
import collections
def set_up(model): model.noises = collections.OrderedDict(a=collections.deque([Noise()]))
def in_step(model):
    model.noises["a"][0].strength += 1
    return model.noises["a"][0].strength
""",
    "a library's object with a state": """
scaler = torch.amp.GradScaler("cpu", init_scale=1.0, growth_interval=99)
def in_step(model):
    scaler.set_growth_factor(scaler.get_growth_factor() + 1)
    return scaler.get_growth_factor()
""",
    "what the script assigns in a library's object": """
import textwrap
config = textwrap.TextWrapper(width=1)
def in_step(model):
    global is_warm
    if not is_warm:
        is_warm, model.a.weight.offset = True, 1.0
    config.width += 1
    return getattr(model.a.weight, "offset", 0.0) + config.width
""",
    "hooks that change the weights": """
def at_epoch_start(model): model.a.weight.data.mul_(random.random())
def at_epoch_end(model):
    model.b.weight.data.mul_(0.9)
    model.b.bias.requires_grad_(False)
""",
}
AVERAGE = """
from lightning.pytorch.callbacks import EMAWeightAveraging
callbacks = [EMAWeightAveraging(decay=0.9)]
"""
OF_LIGHTNING = {
    "averaged weights": AVERAGE,
    "a last hook": "def at_end(model): model.a.weight.data.add_(1)",
    "two optimizers": "def set_up(model): model.automatic_optimization = False",
    "a sampler's weights": """
sampler = torch.utils.data.WeightedRandomSampler([1.0] * 3, 3)
def at_epoch_end(model): model.trainer.train_dataloader.sampler.weights[0] *= 100
""",
}
OF_THE_TRAINER = {
    "a save at an epoch's last step": 'options = {"save_steps": 3}',
    "an epoch that is cut short": """
import transformers
class Cut(transformers.TrainerCallback):
    def on_step_end(self, arguments, state, control, **more):
        control.should_epoch_stop = state.global_step == 2
callbacks = [Cut()]
def at_epoch_start(model): model.a.weight.data.add_(1)
""",
    "a stream": """
class Stream(torch.utils.data.IterableDataset):
    def __init__(self): self.rng, self.rows = random.Random(0), Data()
    def __iter__(self): return (self.rows[self.rng.randrange(3)] for _ in range(3))
data, options = Stream(), {"max_steps": 9}
def at_epoch_start(model): model.a.weight.data.add_(1)
""",
}


def train(folder: Path, recipe: str, habit: str, stops_at: range, *trusted: str) -> Any:
    folder.mkdir(exist_ok=True)
    (script := folder / "train.py").write_text(START + habit + recipe + END)
    steps = iter(range(1, 99))

    def step() -> None:
        if next(steps) in stops_at:
            signal.raise_signal(signal.SIGTERM)

    given = {"step": step, "folder": folder, "trusted": [*trusted, "steps"]}
    for _ in range(STEPS + 1):
        with suppress(SystemExit):
            return runpy.run_path(str(script), given)["result"], next(steps)
    raise AssertionError("it never ends")


RECIPES = [
    pytest.param(LIGHTNING, marks=needs("lightning"), id="Lightning"),
    pytest.param(TRAINER, marks=needs("transformers"), id="Trainer"),
]


def assert_no_stop_matters(folder: Path, recipe: str, habit: str) -> None:
    expected = train(folder / "whole", recipe, habit, range(0))
    for name, moments in ("often", range(1, STEPS + 1)), ("twice", range(3, STEPS, 5)):
        assert train(folder / name, recipe, habit, moments) == expected, name


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize("habit", OF_BOTH)
def test_a_stop_keeps_it(tmp_path: Path, recipe: str, habit: str) -> None:
    assert_no_stop_matters(tmp_path, recipe, OF_BOTH[habit])


@needs("lightning")
@pytest.mark.parametrize("habit", OF_LIGHTNING)
def test_a_stop_keeps_it_under_lightning(tmp_path: Path, habit: str) -> None:
    assert_no_stop_matters(tmp_path, LIGHTNING, OF_LIGHTNING[habit] + "\n")


@needs("transformers")
@pytest.mark.parametrize("habit", OF_THE_TRAINER)
def test_a_stop_keeps_it_under_the_trainer(tmp_path: Path, habit: str) -> None:
    assert_no_stop_matters(tmp_path, TRAINER, OF_THE_TRAINER[habit] + "\n")


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize(
    ("habit", "name"),
    [
        (
            "def at_epoch_end(model):\n"
            " global is_warm, log\n"
            " if not is_warm: is_warm, log = True, open(folder / 'log', 'a')",
            "globals(<run_path>).is_warm",
        ),
        (
            "def at_epoch_start(model):\n"
            " global count; count += 1\n"
            " if count == 1: model.loss = object()",
            "model.loss",
        ),
    ],
    ids=["a flag", "an object"],
)
def test_what_cannot_be_kept_is_refused(tmp_path: Path, recipe: str, habit: str, name: str) -> None:
    with pytest.raises(ValueError, match="could not save") as refusal:
        train(tmp_path, recipe, habit, range(3, 4))
    assert f"trusted={[name]}" in str(refusal.value)
    assert train(tmp_path, recipe, habit, range(0), name)[1] == STEPS - 3 + 1


@needs("lightning")
@pytest.mark.parametrize(
    "made", ["StochasticWeightAveraging(0.1)", "ModelPruning('l1_unstructured')"]
)
def test_a_callback_that_cannot_resume_is_refused_at_the_start(tmp_path: Path, made: str) -> None:
    habit = f"import lightning.pytorch.callbacks as of_lightning\ncallbacks = [of_lightning.{made}]"
    with pytest.raises(ValueError, match=made.partition("(")[0]):
        train(tmp_path, LIGHTNING, habit, range(0))


NEXT = "def set_up(model): model.it = {}\ndef in_step(model): return next(model.it)"
UNSAVED = {
    "a count": NEXT.format("itertools.count(0.5)"),
    "a cycle": NEXT.format("itertools.cycle([1, 2])"),
    "a generator": NEXT.format("(at for at in range(9))"),
    "a second loader in each epoch": """
def at_epoch_start(model): model.it = iter(torch.utils.data.DataLoader(range(3)))
def in_step(model): return next(model.it)
""",
    "an endless loader": """
class Endless:
    def __iter__(self): return self
    def __next__(self): return next(self.rest, None) or next(self.begin())
    def begin(self):
        self.rest = iter([1, 2, 3])
        return self.rest
def set_up(model): (setattr(model, "it", Endless()), model.it.begin())
def in_step(model): return next(model.it)
""",
    "a second optimizer": """
def set_up(model): model.it = torch.optim.Adam([model.b.bias])
def in_step(model):
    model.it.param_groups[0]["kind"] = object()
    return model.it.param_groups[0]["lr"]
""",
    "a large container": """
def set_up(model): model.it = [Noise() for _ in range(300)]
def in_step(model):
    model.it[-1].strength += 1
    return model.it[-1].strength
""",
    "a context": """
def at_epoch_end(model): model.it = getattr(model, "it", None) or torch.autocast("cpu")
""",
}


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize("habit", UNSAVED)
def test_what_changed_inside_is_refused(tmp_path: Path, recipe: str, habit: str) -> None:
    with pytest.raises(ValueError, match=r"trusted=\['model\.it"):
        train(tmp_path, recipe, "import itertools\n" + UNSAVED[habit], range(4, 5))
    assert train(tmp_path, recipe, "import itertools\n" + UNSAVED[habit], range(0), "model.it")


@pytest.mark.parametrize("recipe", RECIPES)
def test_data_that_goes_on_from_epoch_to_epoch_is_refused(tmp_path: Path, recipe: str) -> None:
    habit = "data.it = iter(range(99))\ndef augment(data): return next(data.it)"
    with pytest.raises(ValueError, match=r"could not save .*\.it"):
        train(tmp_path, recipe, habit, range(4, 5))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a logger's insides")
@pytest.mark.parametrize("recipe", RECIPES)
def test_a_stop_keeps_what_a_library_s_object_changes_in_itself(
    tmp_path: Path, recipe: str
) -> None:
    habit = (
        "import queue\nseen = queue.Queue()\ndef in_step(model): return seen.put(1) or seen.qsize()"
    )
    assert_no_stop_matters(tmp_path, recipe, habit)


@needs("transformers")
def test_what_indexed_data_changes_as_it_loads_is_refused(tmp_path: Path) -> None:
    habit = "data.loads = 0\ndef augment(data):\n data.loads += 1\n return data.loads\n"
    with pytest.raises(ValueError, match=r"train_dataset\.loads"):
        train(tmp_path, TRAINER, habit, range(1, 2))
