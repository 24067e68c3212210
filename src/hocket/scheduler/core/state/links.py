"""What is known of bad cables. See `attempts.bad_links`."""

from dataclasses import dataclass, field

from msgspec import Struct

from hocket.model import words
from hocket.model.topology import Link


class Finding(Struct, frozen=True, array_like=True, gc=False):
    cable: Link
    gbps: float  # what it is planned for
    lost: float  # the share of the time in which it drops everything
    until_s: float  # the uptime when it lapses, or after that when it is forgotten
    times: int = 0  # that it had lapsed before
    holds: bool = True

    @property
    def fault(self) -> str:
        if self.lost:
            return f"drops all packets {words.percent(self.lost)} of the time"
        return f"is full at about {words.rate(self.gbps)} of jobs' traffic"


@dataclass
class BadCables:
    """An index over the links that were reported or found to be bad."""

    source: object = None  # what it was worked out from
    gbps: dict[Link, float] = field(default_factory=dict)  # the lesser of a cable's two rates
    above: dict[tuple[int, bool], list[Link]] = field(default_factory=dict)  # by rack, or by pod
