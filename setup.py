"""Compiles the tap for NCCL if there is a compiler. All else is in pyproject.toml."""

import runpy
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext
from setuptools.errors import CompileError

FOLDER = Path("src/hocket/gate/nccl")


class BuildTap(build_ext):
    """NCCL loads the tap, and Python does not, so its name and flags are not an extension's."""

    def get_ext_filename(self, name: str) -> str:
        return name.replace(".", "/") + ".so"

    def build_extension(self, extension: Extension) -> None:
        target = Path(self.get_ext_fullpath(extension.name))
        target.parent.mkdir(parents=True, exist_ok=True)
        if why := runpy.run_path(str(FOLDER / "library.py"))["compile_tap"](target):
            raise CompileError(why)


sources = sorted(map(str, FOLDER.glob("*.c")))
tap = Extension("hocket.gate.nccl.libnccl-profiler", sources, optional=True, py_limited_api=True)
setup(
    ext_modules=[tap],
    cmdclass={"build_ext": BuildTap},
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
