"""What one process of a Hugging Face run has changed, which the Trainer's checkpoint lacks.

That is its `attributes`, which a stop and the last save write into the checkpoint's folder. In the
epoch in which it resumes the Trainer calls `on_epoch_begin` again. That call is given what the
first one found. What it does to anything in the checkpoint is undone.
"""

from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

import torch
from torch.utils.data import IterableDataset

from hocket.gate.attributes import Attributes, refuse_if_lost
from hocket.gate.draws import SeededBatches, get_draws, set_draws
from hocket.gate.holders import Holder, Survey, is_of_library, with_inner


class Progress:
    def __init__(
        self, trainer: Any, loader: Any, folder: Any, trusted: Collection[str], has_ended: bool
    ) -> None:
        """`folder` is the checkpoint from which it resumes, if any.

        A finished training that is given more steps starts as the script has set it up.
        """
        self._trainer, self._folder, self._trusted = trainer, folder, trusted
        self._loader = getattr(loader, "base_dataloader", loader)
        self._saved: dict[str, Any] = {}  # until it has been restored
        self._noted: dict[str, Any] = {}
        self._is_first_epoch = True
        if folder and (file := self._file_in(Path(folder))).exists():
            saved = torch.load(file, weights_only=True)
            self._saved = saved if has_ended or not saved.get("is_last") else {}
            refuse_if_lost([self._saved], trusted)

    def begin_epoch(self, hooks: Callable[[], Any]) -> Any:
        if self._is_first_epoch:
            self._attributes, self._is_first_epoch = self._watch(), False
        saved = self._saved
        if saved.get("is_epoch_over"):
            self._attributes.restore(self._saved)
            self._saved = {}
            self._load_draws_early()
        elif self._saved:
            self._attributes.restore_before_hooks(self._saved)
            set_draws([torch.default_generator], self._saved["draws_before_hooks"])
        self._draws_before_hooks = get_draws([torch.default_generator])
        self._attributes.before_hooks()
        result = hooks()
        self._attributes.after_hooks()
        self._attributes.refuse_unless_made(saved)
        if (
            self._saved
            and self.has_own("on_epoch_begin")
            and not self._trainer.is_deepspeed_enabled
        ):
            self._trainer._load_from_checkpoint(self._folder)
            self._trainer._load_optimizer_and_scheduler(self._folder)
        return result

    def load(self, usual: Callable[[], Any]) -> Any:
        batches = self._load(usual)
        self._attributes.after_load()
        return batches

    def _load(self, usual: Callable[[], Any]) -> Any:
        """Workers and streams begin with the epoch's first attributes, as they did before.

        Other data is not loaded again up to its place. What that changes as it loads was saved a
        batch too late, since the loader reads ahead, and so is refused unless it is a cache.
        """
        saved, self._saved = self._saved, {}
        if not saved:
            return usual()
        is_stream = isinstance(getattr(self._loader, "dataset", None), IterableDataset)
        if is_stream or getattr(self._loader, "num_workers", None):
            batches, changed = self._attributes.changed_by(usual)
            self._attributes.restore(saved, kept=changed)
            return batches
        self._attributes.restore(saved)
        batches, changed = self._attributes.overwritten_by(usual)
        kinds = {key: packed[0] for key, (packed, *_) in saved["attributes"].items()}
        self._attributes.refuse(key for key in changed & kinds.keys() if kinds[key] != "generator")
        return batches

    def after_step(self) -> None:
        self._attributes.after_step()

    def end_epoch(self) -> None:
        if self._saved:  # since it had no batch left
            self._load(lambda: None)
        self._attributes.after_last_batch()

    def restore_ended(self, finalize: Any, *arguments: object, **more: object) -> Any:
        """For the rest of the script, which this attempt runs without any training."""
        self._watch().restore(self._saved)
        self._trainer._load_rng_state(self._folder)
        return finalize(*arguments, **more)

    def has_own(self, event: str) -> bool:
        callbacks = self._trainer.callback_handler.callbacks
        return not all(is_of_library(getattr(each, event)) for each in callbacks)

    def note(self, is_epoch_over: bool) -> None:
        self._noted = self._attributes.state(is_epoch_over)
        self._noted |= {
            "is_epoch_over": is_epoch_over,
            "is_last": self._trainer.control.should_training_stop,
            "draws_before_hooks": self._draws_before_hooks,
        }

    def write(self, folder: Path) -> None:
        if self._noted:
            draft = (file := self._file_in(folder)).with_suffix(".new")
            with draft.open("wb") as stream:
                torch.save(self._noted, stream)
            draft.replace(file)

    def _file_in(self, folder: Path) -> Path:
        arguments = self._trainer.args
        return folder / f"hocket_{arguments.process_index}_of_{arguments.world_size}.pt"

    def _load_draws_early(self) -> None:
        """The Trainer would do so after the hooks, as if they had drawn nothing."""
        trainer = self._trainer
        trainer._load_rng_state(self._folder)
        trainer._load_rng_state = lambda folder: vars(trainer).pop("_load_rng_state")

    def _watch(self) -> Attributes:
        return Attributes(self._trainer.model, self._holders, self._trusted)

    def _holders(self) -> dict[str, Holder]:
        trainer, dataset = self._trainer, getattr(self._loader, "dataset", None)
        survey = Survey(trainer.model, [trainer.lr_scheduler, *with_inner([trainer.optimizer])])
        parts = dataset.parts() if isinstance(dataset, SeededBatches) else (self._loader,)
        survey.add("train_dataset", trainer.train_dataset, is_data=True)
        survey.add("data_collator", trainer.data_collator, is_data=True)
        survey.add("eval_dataset", trainer.eval_dataset, is_data=True)
        survey.add("loader", parts, is_data=True)
        survey.add("compute_loss_func", trainer.compute_loss_func)
        for each in trainer, *trainer.callback_handler.callbacks:
            survey.add_subclass(each)
        survey.add_options("args", trainer.args)
        return survey.holders()
