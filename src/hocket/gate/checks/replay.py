"""The check after a stop: the run takes a step past its checkpoint, which the next must repeat.

The weights, generators, rates and batch that go into the step are always compared. What comes out
is compared only where it repeats: in full precision, on like processors, and if the step reads
no entropy and no answer from the network.
"""

import json
import math
import random
import socket
import ssl
import threading
import zlib
from collections.abc import Collection
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any
from unittest.mock import patch

import torch

from hocket.gate.checks import files
from hocket.gate.checks.fingerprints import fingerprint, hardware, is_alike
from hocket.gate.checks.snapshot import saved_buffers, used_weights
from hocket.gate.checks.step_files import StepFiles
from hocket.gate.draws import get_draws

_TOLERANCE = 1e-4  # threads and ranks may add in another order
_SOURCES_OF_CHANGE = (
    (random, "_urandom"),  # which a generator with no seed calls
    *((kind, name) for kind in (socket.socket, ssl.SSLSocket) for name in ("recv", "recv_into")),
)


class Replay:
    def __init__(self, file: Path, token: str, model: Any, optimizers: list[Any]) -> None:
        """`token` is in the checkpoint too, so that the record of another is never compared."""
        self._file, self._model, self._optimizers = file, model, optimizers
        self._found: dict[str, Any] = {"token": token, "hardware": hardware(), "inputs": {}}
        self.expected: dict[str, Any] | None = None
        self._watching, self._files = ExitStack(), StepFiles()
        with suppress(OSError, ValueError):
            if (record := json.loads(file.read_text()))["token"] == token:
                self.expected = record

    @property
    def has_begun(self) -> bool:
        return bool(self._found["inputs"])

    def begin(self, batch: Any, is_first_rank: bool, is_repeatable: bool) -> None:
        """Only the first rank's buffers are saved. Data may be random beyond any seed."""
        model, groups = self._model, [it for each in self._optimizers for it in each.param_groups]
        buffers = saved_buffers(model) if is_first_rank else []
        used = used_weights(model).values()
        are_all = len(used) == len(list(model.parameters()))  # as in the records of release 0.3
        self._found["inputs"] = {
            "weights" if are_all else "used weights": fingerprint([*used, *buffers]),
            "random generators": fingerprint(_generators(self._model)),
            "learning rates": fingerprint([[it.get("lr", 0)] for it in groups]),
        } | ({"data": fingerprint(batch)} if is_repeatable else {})
        self._found["is_repeatable"] = is_repeatable
        for owner, name in _SOURCES_OF_CHANGE:
            self._watch(owner, name)
        files.listeners.append(self._files.note)
        self._watching.callback(files.listeners.remove, self._files.note)

    def end(self, may_vary: bool) -> bool:
        """Whether the results of this rank's step can be compared."""
        self._watching.close()
        found, weights = self._found, used_weights(self._model).values()
        is_plain = all(
            it.is_cpu and it.element_size() >= 4 and type(it.data) is torch.Tensor for it in weights
        )
        if is_plain and not may_vary and found.get("is_repeatable"):
            groups = (group for each in self._optimizers for group in each.param_groups)
            trained = (it for group in groups for it in group["params"])
            gradients = [it.grad.to_dense() for it in trained if it.grad is not None]
            sizes = [
                sum(it.detach().abs().sum().item() for it in each) for each in (weights, gradients)
            ]
            # A logger's thread may draw from Python's generator, and so change what the step draws.
            found |= {
                "sizes": sizes,
                "after": _generators(self._model),
                "python": hash(random.getstate()[1]),
            }
        old, found["read"] = self.expected or {}, dict(self._files.read)
        if "sizes" not in old or ("weights" in old["inputs"]) != ("weights" in found["inputs"]):
            return False
        return all(old[it] == found.get(it) for it in ("hardware", "python"))

    def write(self, harmless: Collection[str]) -> list[str]:
        """Returns the names of the files that the step has read and then changed."""
        updated = self._files.updated(harmless)
        record = self._found | {"updated": updated}
        with suppress(OSError):  # the checkpoint is whole without it
            self._file.parent.mkdir(parents=True, exist_ok=True)
            self._file.write_text(json.dumps(record))
        return updated

    def may_differ(self, reads_clock: bool) -> bool:
        """Whether other results may be sound, since the time or another's file has changed."""
        old = self.expected or {}
        for name, stamp in old.get("read", {}).items():
            is_own = files.is_written_by_the_script(name) or Path(name).name in old["updated"]
            if self._files.read.get(name, stamp) != stamp and not is_own:
                return True
        return bool(reads_clock and not old.get("updated"))

    def differences(self, with_results: bool) -> list[str]:
        if (old := self.expected) is None:
            return []
        new, is_same = self._found, old["hardware"] == self._found["hardware"]
        shared = sorted(old["inputs"].keys() & new["inputs"].keys())
        names = [it for it in shared if not is_alike(old["inputs"][it], new["inputs"][it], is_same)]
        if with_results and not names:
            pairs = zip(old["sizes"], new["sizes"], strict=True)
            is_far = any(
                math.isfinite(a) and not math.isclose(a, b, rel_tol=_TOLERANCE, abs_tol=1e-9)
                for a, b in pairs
            )
            return ["results"] * (is_far or old["after"] != new["after"])
        return names

    def _watch(self, owner: Any, name: str) -> None:
        """A step that calls it does not repeat, unless in another thread or on a local socket."""
        usual, thread = getattr(owner, name), threading.current_thread()

        def watched(first: Any, *rest: Any, **more: Any) -> Any:
            is_local = getattr(first, "family", None) == socket.AF_UNIX
            if owner is random or (threading.current_thread() is thread and not is_local):
                self._found["is_repeatable"] = False
            return usual(first, *rest, **more)

        self._watching.enter_context(patch.object(owner, name, watched))


def _generators(model: Any) -> str:
    gpus = sorted({it.device.index for it in model.parameters() if it.is_cuda})
    of_gpu = [torch.cuda.get_rng_state(index).tolist() for index in gpus[:1]]
    copy = torch.default_generator.clone_state()
    next_draw = torch.randint(1 << 20, [1], device="cpu", generator=copy).item()
    return str(zlib.crc32(repr((of_gpu, next_draw, get_draws([])["numpy"])).encode()))
