"""Reads the `--container-...` options of Slurm's Pyxis plugin."""

import os
import re
from collections.abc import Iterable
from typing import Any

from hocket.model import patterns
from hocket.model.errors import HocketError
from hocket.slurm.options import Options, cannot_honour

_SWITCHES = {  # of `ContainerOptions`, with the options that turn each on and off
    "home": ("container-mount-home", "no-container-mount-home"),
    "as_root": ("container-remap-root", "no-container-remap-root"),
    "writable": ("container-writable", "container-readonly"),
}
REPEATABLE = "container-mounts", "container-env"
RIVALS = tuple(map(set, _SWITCHES.values()))

_WITH_REGISTRY = patterns.lazy(r"(?:docker://)?(?:[^#]*@)?([^#@]+)#(.*)")
_MOUNT_FLAG = patterns.lazy(r"|r[ow]|r?bind|r?private|x-create=(auto|dir|file)")


def without(options: Options) -> Options:
    return {name: it for name, it in options.items() if not re.match("(no-)?container-", name)}


def turned_off(switch: str) -> Options:
    """What a variable stands for that is 0, such as PYXIS_CONTAINER_MOUNT_HOME."""
    return {name: "" for rivals in RIVALS if switch in rivals for name in rivals - {switch}}


def job_fields(options: Options) -> dict[str, Any]:
    """Those of a `JobSpec`, whose command then runs in the container."""
    if not (image := options.get("container-image")):
        _refuse_any(options, "--container-image")
        return {}
    return {"image": _image(image), "container": _container_options(options) or None}


def step_container(options: Options, inherited: Iterable[str]) -> dict[str, Any] | None:
    """A `StepContainer`. The image's variables beat those `inherited`, unless they are named."""
    image, name = options.get("container-image"), options.get("container-name")
    if not (image or name):
        _refuse_any(options, "--container-image or --container-name")
        return None
    if "chdir" in options:
        options = {"container-workdir": os.path.abspath(options["chdir"])} | options  # noqa: PTH100
    return {
        "image": _image(image) if image else None,
        "name": _name(name) if name else None,
        "options": _container_options(options),
        "yielding": sorted({*inherited} - {*kept_variables(options)}),
    }


def kept_variables(options: Options) -> list[str]:
    return [name for name in options.get("container-env", "").split(",") if name in os.environ]


def _refuse_any(options: Options, needed: str) -> None:
    for name in sorted(options.keys() - without(options)):
        raise HocketError(f"--{name} needs {needed}")


def _name(text: str) -> str:
    """From NAME[:FLAG]. With any flag, a step gets the container of that name if there is one."""
    if not (found := re.fullmatch(r"([^:]+)(:(auto|create|exec|no_exec))?", text)):
        advice = "give a name, and as its flag auto, create, exec or no_exec"
        raise cannot_honour(f"--container-name={text}", advice)
    return found[1]


def _image(text: str) -> str:
    """From a path, or from [USER@][REGISTRY#]IMAGE[:TAG]. The runtime finds the user's login."""
    if text.startswith(("dockerd://", "podman://")):
        raise cannot_honour(f"--container-image={text}", "give the image's name alone, or a file")
    if found := _WITH_REGISTRY.fullmatch(text):
        text = f"{found[1]}/{found[2]}"
    elif text.startswith(".") or text.endswith((".sqsh", ".sif")):
        return os.path.abspath(text)  # noqa: PTH100, since it must drop each ..
    return text.replace(":sha256:", "@sha256:")


def _container_options(options: Options) -> dict[str, Any]:
    fields: dict[str, Any] = {}
    for field, (on, off) in _SWITCHES.items():
        if on in options and off in options:
            raise HocketError(f"--{on} and --{off} are mutually exclusive")
        if on in options or off in options:
            fields[field] = on in options
    if mounts := [_mount(it) for it in options.get("container-mounts", "").split(",") if it]:
        fields["mounts"] = ",".join(mounts)
    if workdir := options.get("container-workdir"):
        if not workdir.startswith("/"):
            raise cannot_honour(f"--container-workdir={workdir}", "give an absolute path")
        fields["workdir"] = workdir
    return fields


def _mount(text: str) -> str:
    """From SOURCE[:TARGET[:FLAG+FLAG]]."""
    source, target, flags = (*text.split(":", 2), "", "")[:3]
    if not (source.startswith((".", "/")) and (target or "/").startswith((".", "/"))):
        raise cannot_honour(f"the mount {text}", "its paths must begin with / or ./")
    if not all(map(_MOUNT_FLAG.fullmatch, flags.split("+"))):
        raise cannot_honour(f"the mount {text}", "its flags may be ro or rw")
    paths = map(os.path.abspath, (source, target or source))
    return ":".join([*paths, *["ro"] * ("ro" in flags.split("+"))])
