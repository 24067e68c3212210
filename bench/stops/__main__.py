"""Whether scripts around a trainer can be stopped, and whether any publishes half a model.

Each of the fixed `cases` and `shapes` is run with the library and with a plain signal handler, and
each stop also under the contract. The `scripts` are random. It fails if any job published, was
harmed, hung, was shown wrongly or lost its copy in silence.
"""

import argparse
import json
import re
import sys
import tempfile
from collections import Counter
from importlib.util import find_spec
from pathlib import Path

from bench.stops.cases import CASES, why_it_may_publish
from bench.stops.cost import costs
from bench.stops.random_scripts import random_case
from bench.stops.shapes import SETTINGS, shapes, under_contract
from bench.stops.trial import Case
from bench.stops.trials import run_trials
from bench.tiny import add_tiny
from tests.installed import APPTAINER

PARTS = "cost", "cases", "shapes", "scripts"
WRONG = "published", "harmed", "hung", "shown wrongly", "lost in silence"


def count(cases: dict[str, tuple[Case, bool]], at_once: int, quiet: tuple[str, ...]) -> Counter:
    """Prints each case whose verdict is not a `quiet` one."""
    verdicts = Counter({"wrong": 0})
    with tempfile.TemporaryDirectory() as folder:
        results = run_trials(list(cases.values()), Path(folder), at_once)
        for (name, (case, library)), result in zip(cases.items(), results, strict=True):
            verdict, detail, later = result
            excuse = why_it_may_publish(case, library, later) if verdict == "published" else ""
            is_early = verdict == "no save" and case.after_s is not None
            verdicts["not training yet" if is_early else verdict] += 1
            verdicts["wrong"] += verdict in WRONG and not excuse
            if verdict not in quiet and not is_early:
                print(f"{verdict}: {name}, {case}\n    {excuse or detail}", flush=True)
    return verdicts


def _missing_for(settings: list[str], matching: str) -> str:
    every = (it for setting in settings for it in shapes(setting))
    cases = [case for group, case in every if re.search(matching, f"{group} {case}")]
    if any("torchrun" in it.script for it in cases) and not find_spec("torch"):
        return "PyTorch"
    return "Apptainer" * (any(it.contained for it in cases) and not APPTAINER.exists())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=PARTS, help="one part")
    parser.add_argument("--matching", default="", help="a pattern that the cases must match")
    parser.add_argument(
        "--settings", nargs="+", choices=SETTINGS, default=SETTINGS, help="of shapes"
    )
    parser.add_argument("--scripts", type=int, default=10_000, help="how many random ones")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--at-once", type=int, default=8, help="jobs side by side")
    add_tiny(parser, matching="^stop: train &&", scripts=2, at_once=1)
    options = parser.parse_args()
    parts, figures = [options.only] if options.only else PARTS, {}
    chosen = [case for case in CASES if re.search(options.matching, str(case))]
    chosen += [under_contract(case) for case in chosen if case.event == "stop"]
    if ("cases" in parts and not chosen) or min(options.scripts, options.at_once) < 1:
        parser.error("that leaves nothing to run")
    if "shapes" in parts and (missing := _missing_for(options.settings, options.matching)):
        parser.error(f"these shapes need {missing}; run `make test-tools`")
    if "cost" in parts:
        figures["cost"] = costs(100 if options.tiny else 100_000)
    for way in ("library", "handler") if "cases" in parts else ():
        cases = {f"{way} {n}": (case, way == "library") for n, case in enumerate(chosen)}
        figures[way] = count(cases, options.at_once, ("saved",))
    for setting in options.settings if "shapes" in parts else ():
        found = [it for it in shapes(setting) if re.search(options.matching, f"{it[0]} {it[1]}")]
        runs = {setting: found}
        if setting == "stop":
            runs["stated stop"] = [(group, under_contract(case)) for group, case in found]
        for name, some in runs.items() if found else ():
            cases = {
                f"{name}, {group} {n}, {way}": (case, way == "library")
                for n, (group, case) in enumerate(some)
                for way in ("library", "handler")
            }
            quiet = ("saved", "declined") if name == "stop" else ("saved",)
            figures[name] = count(cases, options.at_once, quiet)
    if "scripts" in parts:
        seeds = range(options.first_seed, options.first_seed + options.scripts)
        cases = {f"seed {seed}": random_case(seed) for seed in seeds}
        figures["scripts"] = count(cases, options.at_once, ("saved", "declined"))
    print(json.dumps(figures))
    sys.exit(any(part.get("wrong") for part in figures.values()))


if __name__ == "__main__":
    main()
