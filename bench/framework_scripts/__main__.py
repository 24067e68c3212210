"""Stops 60 scripts for Lightning and the Trainer, and compares each with a run that never stops.

Each is stopped inside its first epoch, and in another job at the end of an epoch and once more.
The worse outcome counts. Words on the command line choose scripts by name.
It needs `make test-tools`, and `pip install wandb`, which runs offline.
"""

import argparse
import json
import tempfile
import tomllib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from bench.tiny import add_tiny
from tests.gate import attempts

STOPS = [[3], [6, 14]]


def scripts() -> dict[str, str]:
    def read(name: str) -> dict:
        return tomllib.loads(Path(__file__).with_name(f"{name}.toml").read_text())

    before = read("preludes")
    return {
        f"{group}/{framework}/{name}": before["all"] + before[framework] + script
        for group in ("everyday", "hostile")
        for framework, named in read(group).items()
        for name, script in named.items()
    }


def outcome(name: str, folder: Path, no_stop: bool = False) -> tuple[str, str]:
    script, ranks = scripts()[name], 2 if name.endswith("two ranks") else 1
    if not no_stop:
        return attempts.judge(folder / name, script, STOPS, ranks=ranks)
    one, other = (attempts.run(folder / name / it, script, ranks=ranks) for it in "ab")
    return "repeats" if one.results and one.results == other.results else "broken", str(one)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", default=[""])
    parser.add_argument("--no-stop", action="store_true", help="check that two plain runs agree")
    add_tiny(parser)
    given = parser.parse_args()
    names = [name for name in scripts() if any(word in name for word in given.words)]
    names = names[:1] if given.tiny else names
    counts = Counter[str]()
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(4) as pool:
        outcomes = pool.map(partial(outcome, folder=Path(folder), no_stop=given.no_stop), names)
        for name, (kind, why) in zip(names, outcomes, strict=True):
            counts[f"{name.partition('/')[0]} {kind}"] += 1
            print(f"{kind:9}{name}  {why}", flush=True)
    print(json.dumps(counts, sort_keys=True))


if __name__ == "__main__":
    main()
