"""A workload's faults.jsonl: when servers, racks and spine links are sick or out of service."""

from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from hocket.model.cluster import Cluster
from hocket.sim.json_lines import bad_line, read_lines

FAULTS_FILE = "faults.jsonl"

How = Literal["crash", "hang", "dead"]
Cause = Literal[How, "rack"]
Moment = Annotated[float, Meta(ge=-1e12, le=1e12)]
Number = Annotated[int, Meta(ge=0)]


class Fault(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """Of a server, of a rack, or of the link between a rack and a spine."""

    server: Number | None = None
    rack: Number | None = None
    spine: Number | None = None
    how: How | None = None  # a server's jobs end
    sick_s: Moment | None = None
    speed: Annotated[float, Meta(ge=1e-6, le=1)] = 1.0  # while it is sick
    out_s: Moment
    back_s: Moment

    @property
    def cause(self) -> Cause:
        return self.how or "rack"

    @property
    def begins_s(self) -> float:
        return self.out_s if self.sick_s is None else self.sick_s

    @property
    def link(self) -> tuple[int, int] | None:
        return None if self.rack is None or self.spine is None else (self.rack, self.spine)

    def is_sick(self, at_s: float) -> bool:
        return self.begins_s <= at_s < self.out_s

    def is_out(self, at_s: float) -> bool:
        return self.out_s <= at_s < self.back_s


def load_faults(path: Path, cluster: Cluster) -> tuple[Fault, ...]:
    faults = dict(read_lines(path, msgspec.json.Decoder(Fault)))
    for number, fault in faults.items():
        for field, problem in _misfits(fault, cluster):
            raise bad_line(path, number, field, problem)
    for number in _partitions(faults, cluster):
        problem = "this leaves two racks with no spine in common, which cannot be simulated"
        raise bad_line(path, number, "spine", problem)
    return tuple(faults.values())


def _misfits(fault: Fault, cluster: Cluster) -> Iterator[tuple[str, str]]:
    if (fault.server is None) == (fault.rack is None):
        yield "server", "give either a server or a rack"
    if fault.spine is not None and fault.rack is None:
        yield "spine", "a link is named by a rack and a spine"
    if (fault.server is None) != (fault.how is None):
        yield "how", "a server's fault needs crash, hang or dead, and other faults take none"
    for part in "server", "rack", "spine":
        number = getattr(fault, part)
        if number is not None and number >= (count := getattr(cluster, f"{part}s")):
            yield part, f"the cluster's {part}s are numbered 0 to {count - 1}"
    if fault.sick_s is not None and fault.server is None and not fault.link:
        yield "sick_s", "a server or a link may be sick, but not a rack"
    if fault.begins_s > fault.out_s:
        yield "sick_s", "must not be after out_s"
    if fault.back_s < fault.out_s:
        yield "back_s", "must not be before out_s"
    if fault.speed < 1 and fault.sick_s is None:
        yield "speed", "applies only while a part is sick, so it needs sick_s"


def _partitions(faults: dict[int, Fault], cluster: Cluster) -> Iterator[int]:
    """The lines whose links, by going out, cut a rack off from another."""
    down: list[tuple[float, int, int]] = []
    for number, fault in sorted(faults.items(), key=lambda line: line[1].out_s):
        if fault.link and fault.back_s > 0 and cluster.racks > 1:
            down = [each for each in (*down, (fault.back_s, *fault.link)) if each[0] > fault.out_s]
            lost = defaultdict[int, set[int]](set)
            for _, rack, spine in down:
                lost[rack].add(spine)
            own = lost[fault.link[0]]
            if any(len(own | other) == cluster.spines for other in lost.values()):
                yield number
