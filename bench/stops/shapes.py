"""The scripts of shapes.txt, each in every setting and with every way to be ended."""

import re
from pathlib import Path

from bench.stops.trial import COPY, Case

# How each differs from a cancellation of a script on one server.
SETTINGS: dict[str, dict] = {
    "cancel": {},
    "not stoppable": {"stoppable": False},
    "time limit": {"event": "time limit"},
    "srun": {"srun": True},
    "srun, not stoppable": {"srun": True, "stoppable": False},
    "two servers": {"servers": 2},
    "srun on two": {"srun": True, "servers": 2},
    "srun on two, not stoppable": {"srun": True, "servers": 2, "stoppable": False},
    "container": {"contained": True},
    "stop": {"event": "stop"},
}


def under_contract(case: Case) -> Case:
    """With the options that `hocket status` would ask for."""
    script = case.script
    trainer = case.trainer or ("driver.py" if re.search("listens|answers", script) else "train.py")
    copy = f"[ ${{NODE_RANK-$SLURM_NODEID}} != 0 ] || {COPY}" if COPY in script else ":"
    return case._replace(
        trainer=trainer, after_save=copy if "trap" in script or COPY in script else None
    )


def shapes(setting: str) -> list[tuple[str, Case]]:
    """With their groups. A script that runs no `train` is left out where the setting needs one."""
    lines = Path(__file__).with_name("shapes.txt").read_text().splitlines()
    rows = [line.split("\t") for line in lines if not line.startswith("#")]
    found = [
        (
            group,
            Case(text.replace("COPY", COPY), "cancel", save_s=0.5)._replace(**SETTINGS[setting]),
        )
        for group, text in rows
    ]
    if setting.startswith(("time limit", "srun", "two servers")):
        found = [(group, case) for group, case in found if case.trains]
    if SETTINGS[setting].get("srun"):
        return found
    other = "[ $NODE_RANK = 0 ] || exec train; "
    return [
        (group, it._replace(script=other * (it.servers - 1) + it.script)) for group, it in found
    ]
