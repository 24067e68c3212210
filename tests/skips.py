"""`python -m tests.skips REPORT` fails if a run skipped a test for a reason that is not listed."""

import sys
from xml.etree import ElementTree

ALLOWED = {"['torchvision'] not installed: see docs/pytorch.md"}  # it is of use only with a GPU


def unlisted(report):
    return [
        f"{case.get('classname')}.{case.get('name')}: {skip.get('message')}"
        for case in ElementTree.parse(report).iter("testcase")
        for skip in case.iter("skipped")
        if skip.get("type") != "pytest.xfail" and skip.get("message") not in ALLOWED
    ]


if __name__ == "__main__" and (skipped := unlisted(sys.argv[1])):
    sys.exit("\n".join(["These tests were skipped:", *skipped]))
