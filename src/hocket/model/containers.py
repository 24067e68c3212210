"""What a job or a step may choose about its container. It gives the user no further right."""

from typing import Annotated

from msgspec import Meta, Struct

_PATH = r'/[^:,\\"\x00-\x1f]*'  # those letters would split an option of a runtime
_MOUNT = f"{_PATH}:{_PATH}(:ro)?"
MOUNTS = rf"^{_MOUNT}(,{_MOUNT})*$(?!\n)"
FOLDER = r"^/[^\x00]*$"


class ContainerOptions(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """None is as usual, or else as in the last step that gave the container's name."""

    mounts: Annotated[str, Meta(pattern=MOUNTS, max_length=16_384)] | None = None  # /a:/b:ro,/c:/d
    workdir: Annotated[str, Meta(pattern=FOLDER, max_length=4096)] | None = None
    home: bool | None = None  # the user's home is mounted, as it usually is
    as_root: bool | None = None  # the user seems to be root there
    writable: bool | None = None  # the image's own files; usually only under Podman and Enroot
