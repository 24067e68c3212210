"""Counts a planner's work, so that no test has to time it."""

import sys
from contextlib import contextmanager
from types import SimpleNamespace


@contextmanager
def counting():
    """Its `steps` are the lines of Python that ran."""
    work = SimpleNamespace(steps=0)

    def trace(*_):
        work.steps += 1
        return trace

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        yield work
    finally:
        sys.settrace(before)


def steps_of_rounds(planner, now_s, *facts):
    """Tells it these, and gives the work of each round until it rests, and their decisions."""
    steps, decisions = [], []
    while not steps or planner.busy:
        assert len(steps) < 1000
        with counting() as work:
            for fact in () if steps else facts:
                planner.tell(fact)
            decisions += planner.decide(now_s)
        steps.append(work.steps)
    return steps, decisions
