"""A trainer says how many steps are left, and the library works out when it will end."""

import math
from pathlib import Path

import pytest

from hocket.agent.shim.trainers import Trainers
from hocket.gate.shim_socket import ShimSocket
from hocket.gate.stops import Stops
from tests.gate import test_huggingface_saving
from tests.gate.in_process import attempts_in_process  # noqa: F401
from tests.gate.test_advised_saves import clock  # noqa: F401
from tests.installed import needs


def ends_s(clock, steps_left, step_s=lambda step: 2.0):  # noqa: F811
    """Each different end that the shim hears of."""
    stops, heard = Stops(), {}
    for step, left in enumerate(steps_left):
        clock.now_s += step_s(step)
        stops.note_steps_left(left)
        heard[clock.shim.said[0]["ends_s"]] = None
    stops.close()
    return list(heard)[1:]


def test_a_steady_training_says_its_end_once(clock):  # noqa: F811
    assert ends_s(clock, range(999, -1, -1)) == [2000.0]


def test_slow_first_steps_soon_cease_to_count(clock):  # noqa: F811
    heard = ends_s(clock, range(9999, 9000, -1), lambda step: 60.0 if step < 3 else 2.0)
    assert len(heard) < 50 and heard[-1] == pytest.approx(20_174, rel=0.05)


def test_a_second_training_is_measured_afresh(clock):  # noqa: F811
    steps = [*range(99, -1, -1)] * 2
    assert ends_s(clock, steps, lambda step: 2.0 if step < 100 else 5.0) == [200.0, 700.0]


@pytest.mark.parametrize("wrong", [None, "many", math.nan, math.inf, -math.inf, 10**400, -1, 7])
def test_a_figure_that_tells_nothing_is_passed_over(clock, wrong):  # noqa: F811
    assert ends_s(clock, [wrong] * 20) == []


@pytest.fixture
def said(monkeypatch):
    steps = []
    monkeypatch.setattr(Stops, "note_steps_left", lambda it, left: steps.append(left))
    return steps


@needs("transformers")
@pytest.mark.slow
@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("patience", [0, 100])
def test_the_trainer_says_it_unless_it_may_stop_early(said, tmp_path: Path, patience):
    early = {"eval_strategy": "epoch", "metric_for_best_model": "loss"} if patience else {}
    test_huggingface_saving.train(tmp_path, range(4, 5), patience, **early)
    assert said == ([] if patience else list(range(8, -1, -1)))


@needs("lightning")
@pytest.mark.slow
@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"max_epochs": 2}, [7, 6, 5, 4, 3, 2, 1, 0]),
        ({"max_steps": 3}, [2, 1, 0]),
        ({"max_epochs": 1, "max_steps": 100}, [3, 2, 1, 0]),
        ({"max_steps": 2, "accumulate_grad_batches": 2}, [4, 2, 2, 0]),
        ({"max_epochs": 1, "max_time": {"days": 1}}, [math.inf] * 4),
    ],
)
def test_lightning_says_it_unless_it_may_stop_early(said, tmp_path: Path, settings, expected):
    import lightning
    import torch

    from hocket.gate.lightning_saving import SaveOnSignal

    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def training_step(self, batch):
            return (self.weight - batch).square().mean()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=0.1)

    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    callbacks = [SaveOnSignal(tmp_path / "last.ckpt")]
    trainer = lightning.Trainer(callbacks=callbacks, accelerator="cpu", **quiet, **settings)
    trainer.fit(Model(), torch.utils.data.DataLoader(torch.arange(4.0)))
    assert said == expected


def test_the_shim_passes_on_the_latest_end_once_a_minute(clock, tmp_path: Path):  # noqa: F811
    trainers, path = Trainers(), tmp_path / "stops"
    trainers.listen(path, None)
    ranks = [ShimSocket(str(path)) for _ in range(2)]

    def heard(*ends_s):
        for rank, end_s in zip(ranks, ends_s, strict=True):
            rank.send("ready", ends_s=end_s)
        for _ in ranks:
            trainers.registered()
        return trainers.ends_s()

    assert [heard(0, math.nan), heard(500, 700), heard(900, -1)] == [0, 700, 700]
    clock.now_s += 60
    assert trainers.ends_s() == 900
    trainers.close()
