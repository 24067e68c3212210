"""The prices by which idle servers, collisions, fragments and waiting are weighed as one cost.

They are the same for every site. They were found by a search over generated workloads of many kinds
(`bench/run tune`), and journal/goodput.md says what they are worth.
"""

from typing import NamedTuple


class Prices(NamedTuple):
    # What a placement costs, in servers. All but the first count only as far as links are scarce.
    collision: float = 4.3  # a server's worth of time lost by chance; lost to padding, it costs 1
    piece: float = 1.7  # each rack of a job that spans racks
    hole: float = 0.502  # a rack left partly idle
    stranded: float = 0.141  # an idle server behind full links
    apart: float = 1.29  # a whole rack, for ending e times sooner or later than those beside it
    outlast: float = 1.82  # a whole rack, for keeping it from falling idle e times longer
    usually_apart: float = 0.196  # so a job that lines up better than this earns by it
    roomy: float = 0.3  # how fast lining up matters less as racks grow
    scarcity: float = 3.0  # how fast the above fade as links grow

    # The bar: what a job may cost, for each of its servers, and still start.
    bar: float = 0.137
    bar_idle: float = 0.543  # more, if the whole cluster were idle
    bar_age: float = 0.0724  # more, once it is due
    bar_overdue: float = 0.16  # more, for each time that it waits as long again
    forgiven: float = 0.895  # the share not counted of what it would cost on an empty cluster
    unshared: float = 0.25  # less, for a whole server that a smaller job would open

    # Which of the jobs under the bar goes first.
    size_power: float = 5.53
    age_power: float = 3.46

    # When a job is due.
    backlogs: float = 10.2  # at most this many times the time to work off the queue
    bulky_servers: float = 35.9  # half as many for a job this large, which needs longer to gather
    fair: float = 1.15  # at most this many times its fair wait,
    usual: float = 0.4  # plus this share of the usual one for its size,
    grace_s: float = 900.0  # plus this
    rent: float = 2.39  # with room for all, this many times the time that it would lose
    passing: float = 0.264  # the share of the servers gathered for it that others may still take


# The same search for a planner that may not time, so that it is a fair rival.
UNTIMED = Prices(
    collision=1.85,
    hole=0.407,
    stranded=0.0924,
    piece=2.15,
    apart=1.45,
    outlast=2.09,
    usually_apart=0.175,
    bar=0.178,
    bar_idle=0.443,
    bar_age=0.0675,
    forgiven=0.886,
    size_power=6.33,
    age_power=3.48,
    backlogs=10.6,
    bulky_servers=29.5,
    passing=0.237,
    rent=2.14,
)
