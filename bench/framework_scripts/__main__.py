"""Stops 60 scripts for Lightning and the Trainer, and compares each with a run that never stops.

Each is stopped inside its first epoch, and in another job at the end of an epoch and once more.
The worse outcome counts. Words on the command line choose scripts by name.
It needs `make test-tools`, and `pip install wandb`, which runs offline.

A file of other scripts has the tables [lightning] and [trainer], from each script's name to its
text. That follows preludes.toml, calls `step()` in each training step, writes under `folder`, gives
`SaveOnSignal` the list `harmless`, and sets `result`. A name that ends in "two ranks" runs on two.
"""

import argparse
import json
import tempfile
import tomllib
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from bench.tiny import add_tiny
from tests.gate import attempts

STOPS = [[3], [6, 14]]
USUAL = [Path(__file__).with_name(f"{it}.toml") for it in ("everyday", "hostile")]


def scripts(files: Sequence[Path] = USUAL) -> dict[str, str]:
    before = tomllib.loads(Path(__file__).with_name("preludes.toml").read_text())
    return {
        f"{file.stem}/{framework}/{name}": before["all"] + before[framework] + script
        for file in files
        for framework, named in tomllib.loads(file.read_text()).items()
        for name, script in named.items()
    }


def outcome(name: str, script: str, folder: Path, no_stop: bool = False) -> tuple[str, str]:
    ranks = 2 if name.endswith("two ranks") else 1
    if not no_stop:
        return attempts.judge(folder / name, script, STOPS, ranks=ranks)
    one, other = (attempts.run(folder / name / it, script, ranks=ranks) for it in "ab")
    return "repeats" if one.results and one.results == other.results else "broken", str(one)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", default=[""])
    parser.add_argument("--no-stop", action="store_true", help="check that two plain runs agree")
    parser.add_argument("--no-replay", action="store_true", help="take no step twice")
    parser.add_argument("--scripts", type=Path, nargs="+", default=USUAL, help="other files")
    add_tiny(parser)
    given = parser.parse_args()
    texts, start = scripts(given.scripts), "harmless += ['replay']\n" * given.no_replay
    names = [name for name in texts if any(word in name for word in given.words)]
    names = names[:1] if given.tiny else names
    counts = Counter[str]()
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(4) as pool:
        each = partial(outcome, folder=Path(folder), no_stop=given.no_stop)
        outcomes = pool.map(each, names, (start + texts[name] for name in names))
        for name, (kind, why) in zip(names, outcomes, strict=True):
            counts[f"{name.partition('/')[0]} {kind}"] += 1
            print(f"{kind:9}{name}  {why}", flush=True)
    print(json.dumps(counts, sort_keys=True))


if __name__ == "__main__":
    main()
