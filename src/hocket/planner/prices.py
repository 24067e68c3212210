"""The prices by which idle servers, collisions, fragments and waiting are weighed as one cost.

They are the same for every site. `bench/run tune` found them on generated workloads of many kinds,
and journal/prices.md says what each is worth.
"""

from typing import NamedTuple


class Prices(NamedTuple):
    # What a placement costs, in servers. All but the first count only as far as links are scarce.
    collision: float = 3.85  # a server's worth of time lost by chance; lost to padding, it costs 1
    piece: float = 1.7  # each rack of a job that spans racks
    hole: float = 0.45  # a rack left partly idle
    stranded: float = 0.13  # an idle server behind full links
    apart: float = 1.6  # a whole rack, for ending e times sooner or later than those beside it
    outlast: float = 1.6  # a whole rack, for keeping it from falling idle e times longer
    usually_apart: float = 0.2  # so a job that lines up better than this earns by it
    roomy: float = 0.3  # how fast lining up matters less as racks grow
    scarcity: float = 3.0  # how fast the above fade as links grow

    # The bar: what a job may cost, for each of its servers, and still start.
    bar: float = 0.17
    bar_idle: float = 0.65  # more, if the whole cluster were idle
    bar_age: float = 0.08  # more, once it is due
    bar_overdue: float = 0.16  # more, for each time that it waits as long again
    forgiven: float = 0.87  # the share not counted of what it would cost on an empty cluster
    unshared: float = 0.25  # less, for a whole server that a smaller job would open

    # Which of the jobs under the bar goes first.
    size_power: float = 5.0
    age_power: float = 3.8

    # When a job is due.
    backlogs: float = 9.2  # at most this many times the time to work off the queue
    bulky_servers: float = 36.0  # half as many for a job this large, which needs longer to gather
    fair: float = 1.15  # at most this many times its fair wait,
    usual: float = 0.4  # plus this share of the usual one for its size,
    grace_s: float = 900.0  # plus this
    rent: float = 2.0  # with room for all, this many times the time that it would lose
    passing: float = 0.25  # the share of the servers gathered for it that others may still take
