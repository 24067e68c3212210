"""What the state machine takes to apply an agent's report, in a narrow job and in a very wide one.

The same servers run many narrow jobs or one wide job, through a start and then each kind of end.
Times are processor time. The slowest report is the last of a wide job, which reads every row.
"""

import argparse
import gc
import json
import time

from bench.tiny import add_tiny
from tests.scheduler.core.wide_jobs import ENDS, Site

NARROW = 16


def measure(servers: int, width: int, end: str) -> dict[str, float]:
    site, took_s = Site(servers, width), []
    gc.freeze()
    for entry in site.reports(end):
        began_s = time.thread_time()
        site.apply(entry)
        took_s.append(time.thread_time() - began_s)
    mean_us = 1e6 * sum(took_s) / len(took_s)
    return {"mean_us": round(mean_us, 1), "slowest_ms": round(1e3 * max(took_s), 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=16_384)
    add_tiny(parser, servers=64)
    servers = parser.parse_args().servers
    widths = NARROW, servers
    figures = {end: {width: measure(servers, width, end) for width in widths} for end in ENDS}
    ratio = max(each[servers]["mean_us"] / each[NARROW]["mean_us"] for each in figures.values())
    print(json.dumps({"wide_over_narrow": round(ratio, 2), **figures}))


if __name__ == "__main__":
    main()
