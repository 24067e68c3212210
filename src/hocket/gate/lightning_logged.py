"""What a Lightning run had logged for its epoch before a stop.

Each value is added to its metric when that is logged again. Until then, which may be never, a
stand-in under another key gives it to the epoch's end. Under the same key Lightning would compare
all its settings with those of the next `log`.
"""

import sys
from typing import Any

_SETTINGS = "fx", "name", "prog_bar", "logger", "on_step"
_STAND_IN = " before the stop"  # ends its key


class Logged:
    def __init__(self, trainer: Any, saved: Any) -> None:
        self._trainer, self._results = trainer, trainer.fit_loop.epoch_loop._results
        self._values: dict[str, Any] = dict(saved["logged"]) if saved else {}
        self._kinds: dict[str, Any] = dict(saved.get("logged_as", {})) if saved else {}

    def after_batch(self) -> None:
        """No sooner, since an attempt's first `log` empties the metrics of its hook."""
        results = self._results
        for key in self._values.keys() & results.keys():
            _merge(results[key], *self._values.pop(key))
        for key in list(self._kinds):
            if key in results:
                del self._kinds[key]
                results.pop(key + _STAND_IN, None)
            elif key + _STAND_IN not in results and (stand_in := self._stand_in(key)) is not None:
                results[key + _STAND_IN] = stand_in

    def forget(self) -> None:
        """For when that epoch is over."""
        for key in self._kinds:
            self._results.pop(key + _STAND_IN, None)
        self._values, self._kinds = {}, {}

    def state(self) -> dict[str, Any]:
        values, kinds = dict(self._values), dict(self._kinds)
        for key, metric in self._results.items():
            is_repeated = metric.meta.fx == "on_train_epoch_start" or key.endswith(_STAND_IN)
            if metric.meta.on_epoch and not (metric.has_reset or is_repeated):
                kinds[key] = _kind(metric.meta)
                if metric.is_tensor:
                    values[key] = metric.value, int(getattr(metric, "cumulated_batch_size", 0))
        return {"logged": values, "logged_as": kinds}

    def _stand_in(self, key: str) -> Any:
        """A metric of torchmetrics has its own state, and is found by its name in the model."""
        classes, strategy = sys.modules[type(self._results).__module__], self._trainer.strategy
        settings, is_synced, is_first_only = self._kinds[key]
        meta = classes._Metadata(**settings)
        meta.sync = classes._Sync(strategy.reduce, is_synced, is_first_only)
        stand_in = classes._ResultMetric(meta, key in self._values).to(strategy.root_device)
        stand_in._update_count = 1
        if stand_in.is_tensor:
            _merge(stand_in, *self._values[key])
            return stand_in
        modules = dict(self._trainer.lightning_module.named_modules())
        stand_in.value = modules.get(meta.metric_attribute)
        return None if stand_in.value is None else stand_in


def _kind(meta: Any) -> Any:
    settings = {name: getattr(meta, name) for name in _SETTINGS}
    settings |= {"reduce_fx": meta.reduce_fx.__name__, "metric_attribute": meta.metric_attribute}
    return settings, bool(meta.sync.should), bool(meta.sync.rank_zero_only)


def _merge(metric: Any, value: Any, count: int) -> None:
    meta, value = metric.meta, value.to(metric.value.device)
    is_extreme = meta.is_max_reduction or meta.is_min_reduction
    metric.value = meta.reduce_fx(metric.value, value) if is_extreme else metric.value + value
    if meta.is_mean_reduction:
        metric.cumulated_batch_size = metric.cumulated_batch_size + count
