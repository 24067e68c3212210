"""`scontrol` and `scancel`."""

import os
from collections.abc import Sequence
from pathlib import Path

from hocket.client import Client
from hocket.client.several import for_each
from hocket.gate.job_servers import listed
from hocket.model import hostlist
from hocket.model.batch import REQUEUE_VARIABLE
from hocket.model.errors import HocketError
from hocket.slurm.binding import hosts_in
from hocket.slurm.environment import job_named
from hocket.slurm.options import Syntax

_SCANCEL = Syntax("Q,quiet")


def scancel(arguments: Sequence[str]) -> int:
    words = _SCANCEL.parse(arguments, mixed=True)[1]
    with Client.for_site() as client:
        list(for_each(job_ids(words), client.cancel))
    return 0


def scontrol(arguments: Sequence[str]) -> int:
    match [part for word in arguments for part in word.split("=", 1)]:
        case ["show", "hostname" | "hostnames", *lists]:
            for each in lists or [os.environ.get("SLURM_JOB_NODELIST", "")]:
                # The variable is left out if it is too long.
                print(*(hosts_in(each) if each else listed("HOCKET_ADDRESSES")), sep="\n")
        case ["show", "hostlist", hosts]:
            print(hostlist.compress(hosts_in(hosts)))
        case ["show", "hostlistsorted", hosts]:
            print(hostlist.compress(hostlist.in_order(hosts_in(hosts))))
        case ["requeue", job] if job_ids([job]) == [os.environ.get("HOCKET_JOB")]:
            if REQUEUE_VARIABLE not in os.environ:
                raise HocketError("only a batch job without --no-requeue can requeue itself")
            with Path(os.environ[REQUEUE_VARIABLE]).open("r+") as file:
                file.write("!")
        case ["requeue" | "hold" | "release" as verb, *words]:
            with Client.for_site() as client:
                list(for_each(job_ids(words), getattr(client, verb)))
        case _:
            can = "show hostnames, show hostlist, requeue, hold and release"
            raise HocketError(f"Hocket cannot honour `{' '.join(arguments[:2])}`; it has {can}")
    return 0


def sinfo(arguments: Sequence[str]) -> int:
    """DeepSpeed takes a site for Slurm's if this command exists."""
    raise HocketError("Hocket cannot honour `sinfo`; use `hocket pools` or `hocket servers`")


def job_ids(words: Sequence[str]) -> list[str]:
    if not (jobs := [job_named(job) for word in words for job in word.split(",") if job]):
        raise HocketError("name a job")
    return jobs
