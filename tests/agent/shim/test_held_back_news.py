"""A shim that holds back a trainer's news wakes when that is due."""

import threading

import pytest

from hocket.agent.shim import trainers


@pytest.mark.parametrize("field", ["ends_s", "kept_s"])
def test_the_last_news_is_passed_on_though_the_trainer_says_no_more(monkeypatch, field):
    monkeypatch.setattr(trainers, "wake_main_thread", (woken := threading.Event()).set)
    for name in "END_NEWS_S", "SAVE_NEWS_S":
        monkeypatch.setattr(trainers, name, 0.05)
    shim, trainer = trainers.Trainers(), trainers._Trainer(1)
    shim._trainers[None], news = trainer, getattr(shim, field)
    trainer.said = trainers.Registration("ready", **{field: 1.0})
    assert news() == 1.0
    trainer.said = trainers.Registration("ready", **{field: 2.0})
    assert woken.wait(60) and news() == 2.0
    shim._listener.close()
