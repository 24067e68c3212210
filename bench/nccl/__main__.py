"""The tap in real NCCL, with no GPU: `--source` names a checkout of NCCL, which is built elsewhere.

It checks the sums, the matrix against the kernel's counts on NCCL's sockets, the doctor's trial,
and that no other profiler is replaced. `--gpu` runs the trial with PyTorch on one real GPU instead.
In any case it measures what the tap's calls cost.
"""

import argparse
import hashlib
import json
import sys
import tempfile
from collections import Counter
from pathlib import Path

from bench.nccl import rig
from bench.nccl.build import build
from bench.tiny import add_tiny
from hocket.gate.nccl.library import compile_tap
from hocket.gate.trial.ranks import VERDICT
from tests.gate.nccl import programs

LEAST_RIGHT = 0.98
IN_BLOCKS, CYCLIC = (0, 0, 1, 1, 2, 2, 3, 3), (0, 1, 2, 3, 0, 1, 2, 3)
MATRICES = {
    "ring": ("all_reduce", IN_BLOCKS, {"NCCL_ALGO": "ring"}),
    "tree": ("all_reduce", IN_BLOCKS, {"NCCL_ALGO": "tree"}),
    "all_to_all": ("all_to_all", IN_BLOCKS, {}),
    "cyclic_ring": ("all_reduce", CYCLIC, {"NCCL_ALGO": "ring"}),
    "cyclic_tree": ("all_reduce", CYCLIC, {"NCCL_ALGO": "tree"}),
}

GPU_JOBS = ("hocket.gate.trial.training", "nccl"), ("bench.nccl.gpu_graph",)

Variables = dict[str, str]


def matrix_right(name: str, server_of: tuple[int, ...], variables: Variables) -> float:
    """The share of the bytes between servers on which the tap and the kernel agree."""
    result = rig.run(rig.job(name), server_of, variables)
    ends = [(server_of[rank], *it) for rank, own in enumerate(result.values) for it in own]
    server_at = {(port, other): server for server, port, other, _ in ends}
    real, seen = Counter(), Counter()
    for server, port, other, received_bytes in ends:
        if (sender := server_at.get((other, port), server)) != server:
            real[sender, server] += received_bytes
    for it in result.transfers:
        seen[server_of[it.rank], server_of[it.peer]] += it.sent_bytes
    return round((real & seen).total() / max(real.total(), seen.total()), 4)


def trial(command: list[str], variables: Variables) -> dict[str, object]:
    ranks = [sys.executable, "-m", "hocket.gate.trial.ranks", *command]
    return json.loads(rig.run(ranks, (0, 1), variables).last_lines[0].removeprefix(VERDICT))


def replaced_profilers(variables: Variables) -> list[str]:
    """The ways of giving NCCL another profiler, in which that one is not started."""
    replaced = []
    with tempfile.TemporaryDirectory() as name:
        folder, libraries = Path(name), variables["LD_LIBRARY_PATH"]
        programs.recorder(folder / "libnccl-profiler-other.so")
        (folder / "later").mkdir()
        programs.recorder(folder / "later/libnccl-profiler.so")
        (folder / "nccl.conf").write_text("NCCL_PROFILER_PLUGIN=other\n")
        named = {"LD_LIBRARY_PATH": f"{libraries}:{folder}"}
        for way, more in {
            "variable": named | {"NCCL_PROFILER_PLUGIN": "other"},
            "nccl.conf": named | {"NCCL_CONF_FILE": f"{folder}/nccl.conf"},
            "later in the path": {
                "LD_LIBRARY_PATH": f"{libraries}:{rig.LIBRARY.parent}:{folder}/later"
            },
        }.items():
            more["RECORDING"] = str(folder / way)
            result = rig.run(rig.job("all_reduce"), (0, 1), variables | more)
            replaced += [way] * bool(result.libraries or not Path(f"{folder / way}.0").exists())
    return replaced


def record(path: Path, variables: Variables) -> None:
    with tempfile.TemporaryDirectory() as folder:
        programs.recorder(Path(folder, "libnccl-profiler.so"))
        more = {"LD_LIBRARY_PATH": f"{variables['LD_LIBRARY_PATH']}:{folder}"}
        rig.run(rig.job("sums"), (0, 1, 2, 3), variables | more | {"RECORDING": f"{folder}/calls"})
        programs.keep_recording(Path(folder, "calls.0"), path)


def without_a_gpu(source: Path, options: argparse.Namespace) -> dict[str, object]:
    out = options.builds / hashlib.sha256(bytes(source.absolute())).hexdigest()[:12]
    build(source, out.absolute(), options.jobs)
    variables = rig.WITHOUT_A_GPU | {"LD_LIBRARY_PATH": str(out.absolute() / "lib")}
    sums = rig.run(rig.job("sums"), (0, 0, 1, 1), variables)
    if options.record:
        record(programs.RECORDINGS / f"{min(sums.libraries)}.gz", variables)
    matrices = {name: matrix_right(*it[:2], variables | it[2]) for name, it in MATRICES.items()}
    trials = {name: trial(rig.job(name), variables) for name in ("training", "graph_training")}
    replaced = replaced_profilers(variables)
    is_right = all(sums.values) and min(matrices.values()) >= LEAST_RIGHT and not replaced
    return {
        "nccl": min(sums.libraries),
        "passed": is_right and not any(each["faults"] for each in trials.values()),
        "sums_right": all(sums.values),
        "matrix_right": matrices,
        "replaced_profilers": replaced,
        **trials,
    }


def on_one_gpu(*module: str) -> dict[str, object]:
    """Two ranks share it. Its figures go out at once, in case a later run fails."""
    verdict = trial([sys.executable, "-m", *module], {"NCCL_DEBUG": "WARN"})
    print(module[0], verdict, flush=True)
    return {"job": module[0], "passed": not verdict["faults"], **verdict}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--source", type=Path, action="append", default=[], help="once for each")
    parser.add_argument("--builds", type=Path, default=Path(tempfile.gettempdir(), "hocket-nccl"))
    parser.add_argument("--jobs", type=int, default=4, help="of the compiler")
    parser.add_argument("--record", action="store_true", help="renews the calls that tests replay")
    parser.add_argument("--gpu", action="store_true")
    add_tiny(parser)
    options = parser.parse_args()
    if (why := compile_tap()) and not rig.LIBRARY.exists():
        sys.exit(f"The tap could not be compiled: {why}")
    results = [on_one_gpu(*module) for module in GPU_JOBS if options.gpu]
    results += [without_a_gpu(source, options) for source in options.source]
    cost = {} if why else programs.cost()
    print(json.dumps({**cost, "results": results}))
    sys.exit(not all(each["passed"] for each in results))


if __name__ == "__main__":
    main()
