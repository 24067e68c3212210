"""Whether the manual's recipes end with the weights of an unbroken run, whatever befalls them.

Each job gets a stop, a crash, a time limit, a pause and a power cut that loses unsynced writes, in
a random order and at random moments. Many of those are within a save. Most jobs also save as
advised, every few steps. A fault that came too late for all gets more jobs, and so does a resume
from an advised save. It needs root, and fails if any job ends otherwise, or a fault never struck.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import count
from pathlib import Path
from random import Random

from bench.recipes.faults import ADVISED, FAULTS, Faults
from bench.recipes.training import COMMANDS, RANKS, Training
from bench.tiny import add_tiny
from hocket.lab.lab import Lab, lab_cluster
from tests.end_to_end.test_frameworks import logs
from tests.faults.disks import LossyDisk, why_no_lossy_disks

SOUND = {"saved", "declined", "finished"}
MOST_TRIES = 10
# Its mounts go with its namespace, however it ends.
APART = "unshare", "--mount", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"


def try_seed(
    lab: Lab, whole: Training, recipe: str, seed: int, faults: list[str], last_steps: int
) -> Counter:
    random, counts = Random(f"{recipe} {seed}"), Counter(jobs=1)
    moments = range(len(whole.steps()) + 1)[-last_steps:]
    steps = sorted(random.choices(moments, k=len(faults)))
    plan = list(zip(random.sample(faults, len(faults)), steps, strict=True))
    (folder := whole.folder.with_name(str(seed))).mkdir()
    (folder / "slowly").touch()
    disk = LossyDisk(folder / "run")
    save_every_s = 0.2 if ADVISED in faults else random.choice([0, 0.2, 0.5, 2])
    training = Training(whole.client, folder, recipe, save_every_s)
    story, spoilt = [], ""
    for fault, step in plan:
        before = len(training.status().stops)
        counts[fault if Faults(lab, disk, training, random).strike(fault, step) else "late"] += 1
        outcomes = [it.outcome for it in training.status().stops[before:]]
        counts.update(outcomes)
        story.append(" ".join([f"{fault} at {step}", *outcomes]))
        if fault not in ("crash", "power_cut") and set(outcomes) - SOUND:
            spoilt = f"its {fault} spoilt a save"
    (folder / "slowly").unlink()
    status = whole.client.wait(training.job, 600)
    counts[ADVISED] *= training.has_resumed()
    difference = training.difference(whole) or spoilt
    print(f"{recipe}, seed {seed}: {difference or 'exact'} ({', '.join(story)})", flush=True)
    if difference:
        print(*status.stops, logs(whole.client, training.job)[-3000:], sep="\n", flush=True)
    return counts + Counter(wrong=bool(difference))


def try_recipe(recipe: str, options: argparse.Namespace) -> Counter:
    (folder := options.within / recipe.split()[-1] / "whole").mkdir(parents=True)
    cluster = lab_cluster(1, RANKS, accelerators_per_server=1)
    lab = Lab(cluster, folder.with_name("lab"), loopback=True, replicas=1)
    with lab, lab.client() as client:
        whole = Training(client, folder, recipe)
        if client.wait(whole.job, 600).state != "succeeded":
            raise RuntimeError(f"the unbroken run has failed: {logs(client, whole.job)}")
        seeds, counts = count(options.first_seed), Counter()
        try_next = partial(try_seed, lab, whole, recipe, last_steps=options.last_steps)
        together = [it for it in options.faults if it != ADVISED]
        for _ in range(options.seeds if together else 0):
            counts += try_next(next(seeds), together)
        for fault in together if "Megatron" in recipe else options.faults:  # which takes no advice
            for _ in range(MOST_TRIES):
                if not counts[fault]:
                    counts += try_next(next(seeds), [fault])
            counts["never_struck"] += not counts[fault]
        return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--recipes", nargs="+", default=[""], help="words in their headings")
    faults = *FAULTS, ADVISED
    parser.add_argument("--faults", nargs="+", choices=faults, default=faults)
    parser.add_argument("--seeds", type=int, default=10, help="jobs for each recipe")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--last-steps", type=int, default=0, help="strike only in so many")
    parser.add_argument("--at-once", type=int, default=3, help="recipes side by side")
    parser.add_argument("--within", type=Path, help=argparse.SUPPRESS)
    add_tiny(parser, recipes=["torchrun"], faults=["power_cut"], seeds=1)  # which follows a stop
    options = parser.parse_args()
    if not (recipes := [it for it in COMMANDS if any(word in it for word in options.recipes)]):
        parser.error(f"the recipes are {', '.join(COMMANDS)}")
    if not options.within:
        if why := why_no_lossy_disks():
            sys.exit(why)
        with tempfile.TemporaryDirectory() as folder:
            sys.exit(subprocess.call([*APART, *sys.orig_argv, f"--within={folder}"]))
    counts = Counter(wrong=0)
    with ProcessPoolExecutor(options.at_once) as pool:
        for each in pool.map(partial(try_recipe, options=options), recipes):
            counts.update(each)
    print(json.dumps(counts, sort_keys=True))
    sys.exit(bool(counts["wrong"] or counts["never_struck"]))


if __name__ == "__main__":
    main()
