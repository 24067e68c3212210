"""Resumes a checkpoint of release 0.2 as that release would have.

Within an epoch, it did not save all that the epoch's first hooks had made. So those run again, on
what they found the first time, and what they do to the checkpoint's content is undone.
"""

from collections.abc import Callable
from typing import Any

import torch
from torch.utils.data import IterableDataset

from hocket.gate.checks.data import in_a_fork, repeated_rows
from hocket.gate.checks.kept import get_at
from hocket.gate.checks.packages import is_of_library
from hocket.gate.checks.snapshot import Snapshot
from hocket.gate.draws import SeededBatches, set_draws
from hocket.gate.old_formats.attributes import OldAttributes, is_generator


def under_lightning(watch: Any, trainer: Any, saved: Any, generators: list[Any]) -> None:
    loop = trainer.fit_loop.epoch_loop
    loaders = list(getattr(trainer.fit_loop._combined_loader, "flattened", ()))
    roots = {"datasets": loaders, "loaders": loaders, "datamodule": trainer.datamodule}
    roots |= {"validation": loop.val_loop._data_source.instance, "trainer": trainer}
    old = OldAttributes(watch, saved, roots | _by_class(trainer.callbacks))
    if "draws_before_hooks" not in saved:
        old.restore()
        return

    def begin_epoch(usual: Callable[[], None]) -> None:
        if trainer.fit_loop.restarted_mid_epoch:
            set_draws(generators, saved["draws_before_hooks"])
            _repeat_epoch_start(trainer)
        usual()
        old.restore()

    old.restore("attributes_before_hooks")
    if trainer.reload_dataloaders_every_n_epochs and trainer.current_epoch:  # from those attributes
        trainer.fit_loop._last_train_dl_reload_epoch = float("-inf")
        trainer.fit_loop.setup_data()
    elif trainer.current_epoch:
        watch.refuse("train_dataloader" for it in loaders if _is_plain_iterator(it))
    set_draws(generators, saved["draws_before_hooks"])
    _once(loop, "on_run_start", begin_epoch)
    _once(loop, "on_advance_end", old.check_first_step)


def under_the_trainer(watch: Any, trainer: Any, saved: Any, folder: Any) -> None:
    handler, loader = trainer.callback_handler, watch.loader
    names = "train_dataset", "eval_dataset", "data_collator", "compute_loss_func", "args"
    roots = {it: getattr(trainer, it) for it in names} | _by_class([trainer, *handler.callbacks])
    dataset = getattr(loader, "dataset", None)
    roots["loader"] = dataset.parts() if isinstance(dataset, SeededBatches) else [loader]
    old = OldAttributes(watch, saved, roots)
    if "attributes" in saved and not saved.get("is_last"):
        if isinstance(dataset, SeededBatches):
            watch.refuse(_own_generators(watch, *dataset.parts()))
        _once(handler, "on_step_end", old.check_first_step)
    if "draws_before_hooks" not in saved or saved["is_epoch_over"] or saved.get("is_last"):
        old.restore()
        return
    old.restore("attributes_before_hooks")
    set_draws([torch.default_generator], saved["draws_before_hooks"])
    if not all(is_of_library(it.on_epoch_begin) for it in handler.callbacks):
        type(handler).on_epoch_begin(handler, trainer.args, trainer.state, trainer.control)
        if not trainer.is_deepspeed_enabled:
            trainer._load_from_checkpoint(folder)
            trainer._load_optimizer_and_scheduler(folder)
    if isinstance(dataset, IterableDataset) or getattr(loader, "num_workers", None):
        _once(trainer, "get_batch_samples", old.restore_after)
    else:
        old.restore()
        _once(trainer, "get_batch_samples", old.refuse_if_counted)


def _own_generators(watch: Any, dataset: Any, collate: Any) -> list[str]:
    """Those that loading draws from. That release seeded them for each batch, and saved none."""
    loaded = Snapshot(watch.harmless)
    loaded.leave_out([watch.model])

    def drawn_from() -> list[str]:
        loaded.add({"train_dataset": dataset, "data_collator": collate}.copy)
        repeated_rows(dataset, collate)
        return [name for name, place in loaded.changes().items() if _holds_draws(*place)]

    return in_a_fork(drawn_from) or []


def _holds_draws(owner: Any, key: Any) -> bool:
    held = (owner, get_at((owner, key))) if str(key)[0] != "<" else (owner,)
    return any(is_generator(it) or hasattr(it, "random_raw") for it in held)


def _repeat_epoch_start(trainer: Any) -> None:
    model, connector = trainer.lightning_module, trainer._checkpoint_connector
    callbacks = [it for it in trainer.callbacks if not is_of_library(it.on_train_epoch_start)]
    if not callbacks and is_of_library(model.on_train_epoch_start):
        return
    model._current_fx_name = "on_train_epoch_start"  # so that it may log
    for each in callbacks:
        each.on_train_epoch_start(trainer, model)
    model.on_train_epoch_start()
    model._current_fx_name = None
    connector.resume_start(trainer.ckpt_path)
    connector.restore_datamodule()
    connector.restore_model()
    connector.restore_optimizers_and_schedulers()
    checkpoint, connector._loaded_checkpoint = connector._loaded_checkpoint, {}
    for each in trainer.callbacks[1:]:  # the first is SaveOnSignal
        each.on_load_checkpoint(trainer, model, checkpoint)
        if each in callbacks and (state := checkpoint["callbacks"].get(each.state_key)):
            each.load_state_dict(state)


def _is_plain_iterator(it: Any) -> bool:
    return hasattr(it, "__next__") and type(it).__module__ in ("builtins", "itertools")


def _by_class(things: list[Any]) -> dict[str, Any]:
    names = [type(it).__name__ for it in things]
    return {name + "'" * names[:at].count(name): things[at] for at, name in enumerate(names)}


def _once(owner: Any, method: str, around: Callable[[Callable[[], Any]], Any]) -> None:
    usual, was_own = getattr(owner, method), method in vars(owner)

    def first_call(*arguments: object, **more: object) -> Any:
        setattr(owner, method, usual) if was_own else delattr(owner, method)
        return around(lambda: usual(*arguments, **more))

    setattr(owner, method, first_call)
