"""What one process of a Lightning run has done in its epoch, which Lightning's checkpoint lacks.

That is its place in the data, the random generators, the metrics that schedulers and early stopping
watch, and `attributes`. The place is found again by iterating the loader with the
generators as they were at the epoch's start, and dropping the batches that were done. A loader with
a state finds its own.

A state holds only tensors and plain values, so that PyTorch loads it with `weights_only`.
"""

from collections.abc import Collection
from copy import deepcopy
from functools import partial
from itertools import islice
from typing import Any

import torch
from torch.utils._pytree import tree_map_only

from hocket.gate.attributes import Attributes
from hocket.gate.draws import (
    DataDraws,
    draw_from_each_global_generator,
    get_draws,
    renew_workers,
    set_draws,
)
from hocket.gate.holders import Holder, Survey, is_iterator, is_of_library, with_inner
from hocket.gate.lightning_logged import Logged

_BATCHES_COMPARED = 100


class Progress:
    def __init__(
        self, trainer: Any, saved: Any, is_after_stop: bool, trusted: Collection[str]
    ) -> None:
        """`saved` is this process's `state`, if it has one."""
        self._trainer, self._fit_loop, self._saved = trainer, trainer.fit_loop, saved
        loop = self._fit_loop.epoch_loop
        is_mid_epoch = loop.restarted_on_train_batch_end and not loop.batch_progress.is_last_batch
        self._done = loop.batch_progress.current.processed if is_after_stop or is_mid_epoch else 0
        self._is_first_epoch = True
        self._draws_at_start: Any = saved and saved["draws_at_start"]
        self._draws_before_hooks: Any = None
        self._earlier_loaders: list[Any] = []
        self._earlier_draws: Any = None
        self._trusted = trusted
        self._logged = Logged(trainer, saved)

    def before_hooks(self) -> None:
        """Comes before an epoch's `on_train_epoch_start`, whether that is repeated or not."""
        if self._is_first_epoch:
            self._attributes = attributes_of(self._trainer, self._trusted)
            self._attributes.restore_before_hooks(self._saved or {})
        self._attributes.before_hooks()
        self._fit_loop.setup_data()
        if self._is_first_epoch and self._saved:
            self._draws_before_hooks = self._saved.get("draws_before_hooks", self._draws_at_start)
            set_draws(self._generators(), self._draws_before_hooks)
        else:
            self._draws_before_hooks = get_draws(self._generators())

    def begin_epoch(self, usual: Any, fetcher: Any) -> None:
        """Stands in for the epoch loop's `on_run_start`, which is `usual`."""
        is_first, self._is_first_epoch = self._is_first_epoch, False
        saved = self._saved if is_first else None
        self._attributes.after_hooks()
        if is_first:
            self._prepare(fetcher)
        else:
            self._logged.forget()
        renew_workers(self._loaders())
        if saved:
            set_draws(self._generators(), self._draws_at_start)
        else:
            self._draws_at_start = get_draws(self._generators())
        swap = None if self._has_state() else DataDraws().swap
        if swap:
            fetcher._start_profiler = fetcher._stop_profiler = swap
        if is_first and not self._has_state():
            iter(fetcher)  # anew, since Lightning's iterator was made before the epoch was set
            for _ in range(self._done):
                next(fetcher)
            fetcher.fetched -= self._done  # which Lightning is about to add
        if saved and saved.get("draws_before_reading_ahead"):
            self._fit_loop._combined_loader._load_state_dicts(saved["loaders"])
            draws = saved["draws_before_reading_ahead"]
            fetcher._start_profiler = partial(set_draws, self._generators(), draws)
            iter(fetcher)
        usual(self._fit_loop.epoch_loop, fetcher)
        if swap:
            start, stop = fetcher._start_profiler, fetcher._stop_profiler
            fetcher._start_profiler = lambda: (start(), swap())
            fetcher._stop_profiler = lambda: (swap(), stop())
        if saved:
            self._restore(saved)
            loaded: Any = fetcher._stop_profiler
            after_load: Any = self._attributes.after_load
            fetcher._stop_profiler = lambda: (loaded(), after_load())

    def can_be_saved(self) -> bool:
        """Before an epoch's first batch, a loader's state may still be that of the last epoch."""
        trainer, done = self._trainer, self._fit_loop.epoch_loop.batch_progress.current.ready
        has_one_step = trainer.num_training_batches <= trainer.accumulate_grad_batches
        return bool(done or has_one_step or not self._has_state())

    def before_batch(self) -> None:
        if self._is_read_ahead():
            self._earlier_loaders = deepcopy(self._fit_loop._combined_loader._state_dicts())
            self._earlier_draws = self._has_state() and get_draws(self._generators())

    def after_step(self) -> None:
        if not self._is_first_epoch:
            self._attributes.after_step()

    def validate(self, usual: Any) -> Any:
        return usual() if self._is_first_epoch else self._attributes.validate(usual)

    def after_batch(self) -> None:
        self._logged.after_batch()
        if self._fit_loop.epoch_loop.batch_progress.is_last_batch:
            self._attributes.after_last_batch()

    def state(self) -> Any:
        loaders = self._fit_loop._combined_loader._state_dicts()
        state = self._results() | self._attributes.state()
        return state | {"loaders": self._earlier_loaders if self._is_read_ahead() else loaders}

    def state_before_end(self) -> Any:
        """None if an attempt that repeats no epoch's hooks and no step could not restore it."""
        state = self._last_attributes()
        is_whole = not any(map(state.get, ("lost", "due", "hooks", "temporary")))
        return self._results() | state if is_whole else None

    def state_at_end(self) -> Any:
        return self._last_attributes() | {"draws_at_end": get_draws(self._generators())}

    def resume_end(self, saved: Any) -> None:
        """For an attempt that has only `on_train_end` left, and so repeats no epoch's hooks."""
        self._attributes, self._is_first_epoch = attributes_of(self._trainer, self._trusted), False
        if saved:
            self._restore(saved)

    def _results(self) -> Any:
        state = {
            "draws_before_reading_ahead": self._is_read_ahead() and self._earlier_draws,
            "draws_before_hooks": self._draws_before_hooks,
            "draws_at_start": self._draws_at_start,
            "draws": get_draws(self._generators()),
            "accumulation": self._trainer.accumulate_grad_batches,  # set as an epoch starts
            "watched": dict(self._trainer.callback_metrics),
            "metrics": {name: each.metric_state for name, each in self._metrics().items()},
            **self._logged.state(),
        }
        return tree_map_only(torch.Tensor, lambda tensor: tensor.detach().cpu(), state)

    def _last_attributes(self) -> Any:
        return {} if self._is_first_epoch else self._attributes.state(is_epoch_over=True)

    def _restore(self, saved: Any) -> None:
        trainer, device = self._trainer, self._trainer.strategy.root_device
        set_draws(self._generators(), saved["draws"])
        self._attributes.restore(saved)
        trainer.accumulate_grad_batches = saved["accumulation"]
        watched, metrics = tree_map_only(
            torch.Tensor, lambda tensor: tensor.to(device), (saved["watched"], saved["metrics"])
        )
        trainer.callback_metrics.update(watched)
        for name, metric in self._metrics().items():
            for part, value in metrics.get(name, {}).items():
                setattr(metric, part, value)

    def _prepare(self, fetcher: Any) -> None:
        """Refuses data in which the place, or a sampler whose order, cannot be found again."""
        if type(fetcher).__name__ == "_DataLoaderIterDataFetcher" and not self._has_state():
            raise ValueError(
                "SaveOnSignal cannot tell which batches a `training_step` has drawn from its "
                "`dataloader_iter`; have it take a batch, or use a loader with a state"
            )
        for loader in () if self._has_state() else self._loaders():
            goes_on = is_iterator(loader) and type(loader).__module__ in ("builtins", "itertools")
            if goes_on and self._has_earlier_epochs_in_its_loaders():
                raise ValueError(
                    "SaveOnSignal cannot find its place in an iterator that earlier epochs have "
                    "moved; give `fit` a loader, or pass `trusted=['train_dataloader']`"
                )
            if self._first_batches(loader, False) != self._first_batches(loader, True):
                name = type(_samplers(loader)[-1]).__name__
                raise ValueError(
                    f"SaveOnSignal cannot repeat the order of the sampler {name} after a stop; "
                    "have it draw its whole order at once, from `set_epoch` or a global generator"
                )

    def _has_earlier_epochs_in_its_loaders(self) -> bool:
        is_kept = not self._trainer.reload_dataloaders_every_n_epochs
        is_later = bool(self._saved and self._trainer.current_epoch)
        return is_kept and is_later and "train_dataloader" not in self._trusted

    def _first_batches(self, loader: Any, is_disturbed: bool) -> str:
        """It may be disturbed by other draws, such as a model's."""
        before, first = get_draws(self._generators()), []
        for sampler in _samplers(loader)[:1]:
            for batch in islice(sampler, _BATCHES_COMPARED):
                first.append(repr(batch))
                if is_disturbed:
                    draw_from_each_global_generator()
        set_draws(self._generators(), before)
        for sampler in _samplers(loader):
            if hasattr(sampler, "set_epoch"):
                sampler.set_epoch(self._fit_loop.epoch_progress.current.processed)
        return "".join(first)

    def _loaders(self) -> list[Any]:
        return list(self._fit_loop._combined_loader.flattened)

    def _has_state(self) -> bool:
        return any(hasattr(loader, "load_state_dict") for loader in self._loaders())

    def _is_read_ahead(self) -> bool:
        """Lightning reads one batch ahead in a loader that has no length."""
        return bool(getattr(self._fit_loop._data_fetcher, "batches", None))

    def _generators(self) -> list[Any]:
        return _generators(self._trainer)

    def _metrics(self) -> dict[str, Any]:
        modules = self._trainer.lightning_module.named_modules()
        return {name: module for name, module in modules if _is_metric(module)}


def attributes_of(trainer: Any, trusted: Collection[str]) -> Attributes:
    return Attributes(trainer.lightning_module, partial(_holders, trainer), trusted)


def restore_ended(trainer: Any, saved: Any, trusted: Collection[str]) -> None:
    """For the rest of the script, which this attempt runs without any training."""
    attributes_of(trainer, trusted).restore(saved)
    if draws := saved.get("draws_at_end"):
        set_draws(_generators(trainer), draws)


def _generators(trainer: Any) -> list[Any]:
    loaders = getattr(trainer.fit_loop._combined_loader, "flattened", ())
    holders = [each for loader in loaders for each in (loader, *_samplers(loader))]
    own = [getattr(holder, "generator", None) for holder in holders]
    found = [torch.default_generator, *(g for g in own if isinstance(g, torch.Generator))]
    if (device := trainer.strategy.root_device).type == "cuda":
        found.append(torch.cuda.default_generators[device.index])
    return found


def _holders(trainer: Any) -> dict[str, Holder]:
    """A loader with a state answers for itself, and for a dataset that has a state or no length."""
    combined = trainer.fit_loop._combined_loader
    loaders = combined.flattened if combined is not None else []
    with_state = [each for each in loaders if hasattr(each, "load_state_dict")]
    inside = [getattr(each, "dataset", None) for each in with_state]
    saved = [it for it in inside if hasattr(it, "load_state_dict") or not hasattr(it, "__len__")]
    schedulers = [config.scheduler for config in trainer.lr_scheduler_configs]
    left_out = [*with_state, *saved, *schedulers, *with_inner(trainer.optimizers)]
    survey = Survey(trainer.lightning_module, left_out)
    survey.add("datamodule", trainer.datamodule)
    for callback in trainer.callbacks:
        survey.add_subclass(callback, is_saved=not is_of_library(callback.state_dict))
    for at, loader in enumerate(loaders):
        survey.add(f"datasets[{at}]", getattr(loader, "dataset", loader), is_data=True)
        survey.add(f"loaders[{at}]", loader, is_data=True)
    given = trainer.fit_loop.epoch_loop.val_loop._data_source.instance
    survey.add("validation", given, is_data=True)
    survey.add_options("trainer", trainer)
    return survey.holders()


def _is_metric(module: object) -> bool:
    """Of torchmetrics. A collection has a `metric_state` too, which only repeats its members'."""
    return hasattr(module, "metric_state") and hasattr(module, "add_state")


def _samplers(loader: Any) -> list[Any]:
    """From the one that the loader iterates, down to the one that the user gave."""
    found: list[Any] = []
    sampler = getattr(loader, "batch_sampler", None)
    sampler = getattr(loader, "sampler", None) if sampler is None else sampler
    while sampler is not None and all(sampler is not each for each in found):
        found.append(sampler)
        wrapped = getattr(getattr(sampler, "dataset", None), "_sampler", None)  # by Lightning
        sampler = getattr(sampler, "sampler", wrapped)
    return found
