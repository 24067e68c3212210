"""Adds up its world's ranks, through the real Open MPI. It needs neither a compiler nor headers.

Its arguments are what its last rank does instead.
"""

import ctypes
import os
import signal
import sys
import time
from pathlib import Path

mpi = ctypes.CDLL("libmpi.so.40", ctypes.RTLD_GLOBAL)
WORLD, INT, SUM = (
    ctypes.byref(ctypes.c_char.in_dll(mpi, f"ompi_mpi_{name}"))
    for name in ("comm_world", "int", "op_sum")
)
mishap = sys.argv[1:] * (int(os.environ["SLURM_PROCID"]) == int(os.environ["SLURM_NTASKS"]) - 1)


def total_of(number):
    own, total = ctypes.c_int(number), ctypes.c_int()
    mpi.MPI_Allreduce(ctypes.byref(own), ctypes.byref(total), 1, INT, SUM, WORLD)
    return total.value


if mishap == ["absent"]:
    sys.exit(0)
mpi.MPI_Init(None, None)
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank := ctypes.c_int()))
if mishap == ["abort"]:
    mpi.MPI_Abort(WORLD, 7)
if "abort" in sys.argv:
    time.sleep(600)  # so that it cannot fail first, by finding the other gone
if mishap == ["leave"]:
    os._exit(0)
if "train" in sys.argv and not Path("saved").exists():
    told = []
    for number in signal.SIGTERM, signal.SIGUSR1, signal.SIGHUP:
        signal.signal(number, lambda *_: told.append(True))
    Path(f"training-{rank.value}").touch()
    while not total_of(len(told)):
        time.sleep(0.05)
    mpi.MPI_Finalize()
    Path("saved").touch()
    sys.exit(0)
assert rank.value == int(os.environ["SLURM_PROCID"])
print(f"sum {total_of(rank.value)} on {os.environ['SLURM_NODEID']}", flush=True)
mpi.MPI_Finalize()
