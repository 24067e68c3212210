"""What all `--json` answers share, as in Slurm 26.05, less the fields that Hocket lacks."""

import getpass
import math
import os
import sys
import time
from collections.abc import Mapping

from hocket.model.batch import CLUSTER_NAME
from hocket.model.printed_json import COMPACT, printed_json
from hocket.slurm.options import Options, cannot_honour

PARSER = "v0.0.45"

Fields = dict[str, object]


def check(options: Options) -> None:
    if options["json"] not in ("", "latest", PARSER, f"data_parser/{PARSER}"):
        raise cannot_honour(f"--json={options['json']}", f"it has the form of {PARSER}")


def number(value: float | None) -> Fields:
    """None is not set."""
    is_set = value is not None and value != math.inf
    return {
        "set": is_set,
        "infinite": value == math.inf,
        "number": int(value or 0) if is_set else 0,
    }


def date(at_s: float | None) -> Fields:
    return number(at_s or 0)


def minutes(limit_s: float | None) -> Fields:
    return number(math.ceil(limit_s / 60) if limit_s else math.inf)


def print_document(fields: Mapping[str, object], is_dated: bool = True) -> None:
    meta = {
        "plugin": {"data_parser": f"data_parser/{PARSER}"},
        "client": {"user": getpass.getuser()},
        "slurm": {"cluster": CLUSTER_NAME},
    }
    dated = {"last_update": date(time.time())} if is_dated else {}
    document = {**fields, **dated, "meta": meta, "errors": [], "warnings": []}
    is_compact = os.environ.get("SLURM_JSON", "").lower() == "compact"
    sys.stdout.flush()
    sys.stdout.buffer.write(printed_json(document, COMPACT if is_compact else 2).encode() + b"\n")
