"""How a lab marks its folder and its processes, so that anyone can take it down."""

import os
import sysconfig
from collections.abc import Sequence
from pathlib import Path

import psutil

from hocket.lab.folder import delete_lab, is_lab, mark_as_lab
from hocket.lab.processes import power_off, variable_of, with_descendants
from hocket.lab.reaper import Reaper
from hocket.model.errors import HocketError
from hocket.store.managed.process import Etcd

_LAB_VARIABLE = "HOCKET_LAB"


def claim_folder(folder: Path, keep_folder: bool, own_files: Sequence[str] = ()) -> Reaper:
    """Mark a new folder as a lab's, and start that lab's reaper."""
    if is_lab(folder):
        raise HocketError(f"{folder}: a lab is here already; `hocket down` ends it")
    if folder.exists() and any(folder.iterdir()):
        raise HocketError(f"{folder}: a lab needs a new or empty folder; name one with --site")
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    mark_as_lab(folder, own_files)
    return Reaper(_lab_environment(folder), delete=[] if keep_folder else [folder])


def take_down(folder: Path) -> bool:
    """End the lab in this folder, even one that has lost its reaper. False if there is none."""
    if not is_lab(folder):
        return False
    while processes := marked_processes(folder) + store_members(folder):
        power_off(with_descendants(processes))
    delete_lab(folder)
    return True


def store_members(folder: Path) -> list[psutil.Process]:
    """The lab's etcd processes, which outlive their replicas and lack the lab's environment."""
    pids = {member.pid for member in Etcd.find(folder)}
    return [process for process in psutil.process_iter() if process.pid in pids]


def _lab_environment(folder: Path) -> dict[str, str]:
    """Jobs find this installation's `python` and `hocket-emulate` first."""
    path = os.pathsep.join([sysconfig.get_path("scripts"), os.environ.get("PATH", os.defpath)])
    return {"PATH": path, _LAB_VARIABLE: str(folder.resolve())}


def marked_processes(folder: Path) -> list[psutil.Process]:
    mark = str(folder.resolve())
    return [each for each in psutil.process_iter() if variable_of(each, _LAB_VARIABLE) == mark]
