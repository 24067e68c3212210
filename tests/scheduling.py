"""The order in which parallel workers take tests: the longest first, so that all end together.

Run as a module with a JUnit report, it records the durations of the long tests.
"""

import json
import re
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
LONG_S = 15


def arrange(items):
    """Quick tests that share a module's fixture, such as a cluster, stay on one worker."""
    recorded_s = json.loads(DURATIONS.read_text())
    units, units_s = {}, Counter()
    for item in items:
        units[item], is_slow = item.nodeid, item.get_closest_marker("slow")
        if not is_slow and any(fixtures[-1].scope == "module" for fixtures in _fixtures(item)):
            units[item] = f"{item.path.parent.name}.{item.path.stem}"
            item.add_marker(pytest.mark.xdist_group(units[item]))
        usual_s = LONG_S if is_slow else 2
        units_s[units[item]] += recorded_s.get(_key(item.nodeid), usual_s)
    items.sort(key=lambda item: -units_s[units[item]])


def _key(test):
    """A case's name, but without parameters that are whole scripts or paths."""
    return re.match(r"[^:]+::\w+(\[[\w -]{1,40}\])?", test)[0]


def _fixtures(item):
    return item._fixtureinfo.name2fixturedefs.values()


def record(report):
    longest_s = Counter()
    for case in ElementTree.parse(report).iter("testcase"):
        name = _key(f"{case.get('classname').replace('.', '/')}.py::{case.get('name')}")
        longest_s[name] = max(longest_s[name], round(float(case.get("time"))))
    long = {name: took_s for name, took_s in sorted(longest_s.items()) if took_s >= LONG_S}
    DURATIONS.write_text(json.dumps(long, indent=0) + "\n")


if __name__ == "__main__":
    record(sys.argv[1])
