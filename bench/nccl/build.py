"""Builds NCCL's host code, unchanged, against the stand-in for CUDA in `cuda/`.

It needs g++ and the headers of CUDA 13, with nvcc for its version. No device code is compiled.
"""

import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

STAND_IN = Path(__file__).with_name("cuda")
LIBRARY = "lib/libnccl.so.2"

# For NCCL's Makefile: it compiles quickly, and neither lists dependencies nor links.
_COMPILER = """#!/bin/sh
for word; do case $word in -M | -shared) exit; esac; done
exec g++ "$@" -O1 -g0 -w
"""
_NOT_SUPPORTED = 801


def build(source: Path, out: Path, jobs: int) -> None:
    """A second call compiles only the stand-in again."""
    source = source.absolute() / "src"
    _compile_nccl(source, out, jobs)
    objects = [path for path in out.glob("obj/**/*.o") if path.name != "client.o"]
    objects += _compile_stand_in(source, out, jobs)
    missing = _symbols(objects, "--undefined-only") - _symbols(objects, "--defined-only")
    names = sorted(name for name in missing if re.search("^cuda|nccl", name))  # and kernels
    (out / "missing.c").write_text(
        "".join(f"int {it}() {{ return {_NOT_SUPPORTED}; }}\n" for it in names)
    )
    _run("gcc", "-fPIC", "-c", out / "missing.c", "-o", out / "missing.o")
    options = "-Wl,-soname,libnccl.so.2,--wrap=sched_yield,-Bsymbolic,--no-undefined"
    for stale in out.glob("lib/lib*"):
        stale.unlink()
    _run("g++", "-shared", options, *objects, out / "missing.o", "-ldl", "-o", out / LIBRARY)
    (out / "lib/libnvidia-ml.so.1").symlink_to("libnccl.so.2")


def _compile_nccl(source: Path, out: Path, jobs: int) -> None:
    for folder in "obj/device", "obj/diagnostics/device":
        (out / folder).mkdir(parents=True, exist_ok=True)
        (out / folder / "manifest").touch()
    (compiler := out / "compiler").write_text(_COMPILER)
    compiler.chmod(0o755)
    settings = f"BUILDDIR={out}", f"CXX={compiler}", "MAKE=true", "CUDARTLIB=cudart"
    _run("make", "-s", "-C", source, f"-j{jobs}", "lib", *settings)


def _compile_stand_in(source: Path, out: Path, jobs: int) -> list[Path]:
    """With the tables of kernels that NCCL's own scripts write."""
    for script in source.glob("device/**/generate.py"):
        (folder := out / f"tables-{script.parent.name}").mkdir(exist_ok=True)
        _run(sys.executable, script, folder, *[""] * (script.parent.name == "device"))
    cuda = Path(os.environ.get("CUDA_HOME", "/usr/local/cuda"), "include")
    folders = source, source / "include", source / "include/plugin", cuda, cuda / "cccl"
    includes = [f"-I{it}" for it in (*folders, out / "include", out / "obj/include")]

    def compile_one(file: Path) -> Path:
        target = out / f"{file.parent.name}-{file.stem}.o"
        flags = "-std=c++17", "-O2", "-w", "-fPIC", "-DNCCL_OS_LINUX"
        _run("g++", *flags, *includes, "-c", file, "-o", target)
        return target

    with ThreadPoolExecutor(jobs) as pool:
        return [
            *pool.map(
                compile_one,
                [
                    *STAND_IN.glob("*.cc"),
                    *out.glob("tables-*/*host*.cc"),
                ],
            )
        ]


def _symbols(objects: list[Path], which: str) -> set[str]:
    return set(_run("nm", which, "--format=just-symbols", *objects).split())


def _run(*command: object) -> str:
    return subprocess.run(
        [*map(str, command)], check=True, stdout=subprocess.PIPE, text=True
    ).stdout
