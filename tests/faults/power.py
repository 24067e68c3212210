"""The lab's power command, with a record of all it switches off. It can also be made to lie."""

import sys
import time
from pathlib import Path
from typing import Literal

from hocket.lab import power
from hocket.lab.lab import Lab
from tests.faults.history import read_power_offs
from tests.faults.records import RecordFile, SwitchedOff

Defect = Literal["unreachable", "says off and does nothing", "always exits with 2"]
RackDefect = Literal["only feeds answer"]


class PowerStrip:
    def __init__(self, lab: Lab, records: Path, feeds: bool) -> None:
        self.silent_s = 0.0
        self._lab, self._records, self._feeds = lab, records, feeds

    def configure(self, silent_s: float, most_an_hour: int = 1000, **more: object) -> None:
        """Writes the fencing settings, which hold for each replica from its next start."""
        self.silent_s = silent_s
        command = [sys.executable, "-m", __name__, str(self._records), str(silent_s)]
        settings = {"command": command, "silent_s": silent_s, "most_an_hour": most_an_hour} | more
        power.enable_fencing(self._lab.site, self._lab.cluster, self._feeds, **settings)

    def switched_off(self, since_s: float = 0.0) -> list[int]:
        return [each.server for each in read_power_offs(self._records) if each.at_s > since_s]

    def set_defect(self, defect: Defect | RackDefect | None) -> None:
        (self._records / "power-defect").write_text(defect or "")


def _obey(records: Path, silent_s: float, options: dict[str, str]) -> int:
    defect = records / "power-defect"
    match defect.exists() and defect.read_text(), options["action"]:
        case "unreachable", _:
            return 1
        case "only feeds answer", _ if not options["nodename"].startswith("rack"):
            return 1
        case "always exits with 2", _:
            return 2
        case "says off and does nothing", "off":
            return 0
        case _, "off":
            for plug in options["plug"].split(","):
                record = SwitchedOff(int(plug), time.monotonic(), silent_s)
                RecordFile(records / "power.jsonl").append(record)
    return power.obey(options)


if __name__ == "__main__":
    sys.exit(_obey(Path(sys.argv[1]), float(sys.argv[2]), power.read_options()))
