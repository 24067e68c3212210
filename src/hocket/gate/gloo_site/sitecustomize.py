"""Starts the tap for gloo once a program has imported torch. Any other such file still runs.

This folder leads a tapped job's PYTHONPATH, so this runs in each of its Pythons, however old. The
job may have another release of Hocket, or none, so the tap is loaded beside that, out of its sight.
"""

import importlib
import importlib.util
import os
import sys
from importlib.machinery import PathFinder

_HERE = os.path.dirname(os.path.abspath(__file__))  # noqa: PTH100, PTH120 (pathlib is slow to load)


def _take_hocket() -> "dict[str, ModuleType]":
    names = [name for name in list(sys.modules) if name.partition(".")[0] == "hocket"]
    return {name: sys.modules.pop(name) for name in names}


def _start_tap() -> None:
    the_job_s = _take_hocket()
    try:
        for name in "hocket", "hocket.gate":
            sys.modules[name] = type(sys)(name)
            sys.modules[name].__path__ = [os.path.dirname(_HERE)]  # noqa: PTH120
        if sys.modules["torch"].distributed.is_available():
            importlib.import_module("hocket.gate.gloo_tap").start()
    except Exception as error:
        sys.stderr.write("hocket: this process is not tapped: " + repr(error) + "\n")
    finally:
        _take_hocket()
        sys.modules.update(the_job_s)


class _AfterTorch:
    """A finder that finds what the others would."""

    def find_spec(self, name: str, path: "Any", target: "Any" = None) -> "Any":
        if name != "torch":
            return None
        finders = sys.meta_path[sys.meta_path.index(self) + 1 :]
        specs = (it.find_spec(name, path, target) for it in finders if hasattr(it, "find_spec"))
        spec: Any = next(filter(None, specs), None)
        if spec and hasattr(spec.loader, "__dict__"):
            load = spec.loader.exec_module

            def load_and_tap(module: "ModuleType") -> None:
                load(module)
                if module.__name__ == name and self in sys.meta_path:
                    sys.meta_path.remove(self)
                    _start_tap()

            spec.loader.exec_module = load_and_tap
        return spec


def _run_the_other() -> None:
    """It takes this module's place, so that `import sitecustomize` gives what it always did."""
    sys.path[:] = [folder for folder in sys.path if os.path.abspath(folder) != _HERE]  # noqa: PTH100
    spec = PathFinder.find_spec(__name__)
    if spec and spec.loader:
        sys.modules[__name__] = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(sys.modules[__name__])


TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import ModuleType
    from typing import Any

if __name__ == "sitecustomize":
    if "gloo" in os.environ.get("HOCKET_TAP_FOR", "").split():
        sys.meta_path.insert(0, _AfterTorch())
    _run_the_other()
