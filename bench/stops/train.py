"""A toy trainer, which trains until the file `finish` exists. It is copied into a job's folder.

With WITH_LIBRARY set it uses `Stops`, and otherwise a signal handler of its own. Its arguments:

    loud    its save prints more than a pipe holds
    pool    each step needs a forked worker
    full    its save finds the disk full
    itself  it publishes after its loop
    gloo    its ranks talk through torch.distributed, and its save needs torchrun's store
"""

import os
import signal
import socket
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

STEP_S = 0.03
RANK = int(os.environ.get("RANK") or os.environ.get("SLURM_PROCID", 0))


def train(habits: Sequence[str], folder_to_save_in: Callable[[], str] = lambda: "run") -> None:
    if os.environ.get("HOCKET_ATTEMPT", "1") != "1":
        signal.pause()
    any_of, signals = _over_gloo() if "gloo" in habits else _over_a_socket(), []

    def save() -> None:
        print("Saving" + "." * 300_000 * ("loud" in habits), flush=True)
        if "gloo" in habits:
            sys.modules["torch.distributed"].new_group()
        file = Path("/dev/full") if "full" in habits else Path(folder_to_save_in(), str(RANK))
        time.sleep(float(os.environ["SAVE_S"]))
        file.write_text("weights")
        print("Saved", flush=True)

    if with_library := os.environ.get("WITH_LIBRARY"):
        from hocket.gate.stops import Stops

        stops = Stops(any_of)
    else:
        signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
    step = _in_a_pool() if "pool" in habits else time.sleep
    Path(f"training-{RANK}").touch()
    while not any_of(Path("finish").exists()):
        step(STEP_S)
        if RANK and Path("crash").exists():
            sys.exit(7)
        if with_library:
            stops.save_if_asked(save)
        elif any_of(bool(signals)):
            save()
            any_of(False)
            break
    else:
        Path("run", str(RANK)).write_text("weights")
        Path(f"finished-{RANK}").touch()
    if "gloo" in habits:
        sys.modules["torch.distributed"].destroy_process_group()
    if "itself" in habits:
        Path("published").touch()


def _in_a_pool() -> Callable[[float], None]:
    from multiprocessing import Pool

    pool = Pool(1, signal.signal, (signal.SIGTERM, signal.SIG_DFL))
    return lambda step_s: pool.apply(time.sleep, [step_s])


def _over_gloo() -> Callable[[bool], bool]:
    import torch

    def any_of(flag: bool) -> bool:
        torch.distributed.all_reduce(flags := torch.tensor([int(flag)]))
        return bool(flags)

    torch.distributed.init_process_group("gloo")
    return any_of


def _over_a_socket() -> Callable[[bool], bool]:
    """It raises an error once the other rank is gone, as a framework's collective does."""
    if (os.environ.get("GROUP_WORLD_SIZE") or os.environ.get("SLURM_NNODES", "1")) == "1":
        return bool
    if RANK == 0:
        peer = socket.create_server("peer", family=socket.AF_UNIX).accept()[0]
    else:
        while (peer := socket.socket(socket.AF_UNIX)).connect_ex("peer"):
            time.sleep(STEP_S)

    def any_of(flag: bool) -> bool:
        peer.send(bytes([flag]))
        return bool(peer.recv(1)[0]) or flag

    return any_of


if __name__ == "__main__":
    train(sys.argv[1:])
