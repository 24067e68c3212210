"""How long jobs really waited. An import leaves it beside the workload, for `hocket compare`."""

from pathlib import Path

import msgspec

from hocket.sim.score import Wait
from hocket.site.files import BadFile

FILE = "logged_wait.json"


def save_logged_wait(wait: Wait | None, folder: Path) -> None:
    (folder / FILE).write_bytes(msgspec.json.encode(wait))


def load_logged_wait(folder: Path) -> Wait | None:
    try:
        wait: Wait | None = msgspec.json.decode((folder / FILE).read_bytes(), type=Wait | None)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise BadFile(f"{folder / FILE}: {error}") from None
    return wait
