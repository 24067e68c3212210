"""The promises under faults: several real clusters side by side, each judged by every checker.

tests/faults/README.md has the method. It exits with 1 on a violation, or if a schedule never
brought about its situation, and then keeps the records and the nodes' logs.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from itertools import chain
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from bench.tiny import add_tiny
from tests.agent.rig import has_cgroups
from tests.faults.campaign import RANDOM, Campaign, launch
from tests.faults.checkers import judge
from tests.faults.disks import why_no_lossy_disks
from tests.faults.history import read_history
from tests.faults.schedules import (
    BAD_DISKS,
    FALSE_WORD,
    FENCING,
    FORGETTING,
    FULL_QUEUE,
    HOSTILE,
    LOSING_WRITES,
    RELAYED,
    REVOKING,
    REVOKING_RESTORED,
    SCHEDULES,
    SHARING,
    SHARING_RESTORED,
    TAPPED,
    TRAINING,
    TRUSTING,
    WAIVES,
    WITH_CGROUPS,
    WITH_TWO_PROXIES,
)
from tests.faults.schedules.fencing import SHORT_SILENCE_S
from tests.faults.schedules.fine_print import SHORT_HISTORY_S
from tests.faults.tally import tally

FLEET = 3000
SHOWN = 40
CORES_A_CLUSTER = 4.5  # measured, with its load and its clients
SHARED_SITE: dict[str, Any] = {"sharing": True, "jobs_per_s": 3.0, "gangs": 3}
TRAINING_SITE: dict[str, Any] = {"servers": 18, "jobs_per_s": 2.0, "gangs": 0}
SMALL_SITE: dict[str, Any] = {"servers": 6, "jobs_per_s": 2.0, "gangs": 1}

# What a cluster lasts if it has one of these, measured. It decides only the order of their starts.
MINUTES_WITH = {"worst-queue": 10, "relays-and-home": 9, "dead-server": 11}
MINUTES_A_SCHEDULE = 0.35


def plan(
    seed: int, clusters: int, minutes: float, cgroups: bool, lossy: bool = True
) -> list[list[Campaign]]:
    """Rounds of clusters that run side by side. The fleet needs the machine to itself."""
    apart = {"16", "half-join", "snapshot-deaths"}.union(
        RANDOM,
        WAIVES,
        FORGETTING,
        WITH_TWO_PROXIES,
        HOSTILE,
        FULL_QUEUE,
        LOSING_WRITES,
        WITH_CGROUPS,
        FENCING,
        TRUSTING,
        BAD_DISKS,
        FALSE_WORD,
        SHARING,
        SHARING_RESTORED,
        TRAINING,
        TAPPED,
        RELAYED,
        REVOKING,
        REVOKING_RESTORED,
    )
    named = [name for name in SCHEDULES if name not in apart] * 2
    random.Random(seed).shuffle(named)
    of_three = [Campaign(named[n::clusters], seed + n, 60 * minutes) for n in range(clusters)]
    if cgroups:
        schedules = [*WITH_CGROUPS * 2, *of_three[0].schedules]
        of_three[0] = replace(of_three[0], schedules=schedules, cgroups=True)
    of_five = Campaign(
        [
            *("1", "3", "13-empty", "13-old", "14", "15", "half-join"),
            *("vouch-blackout", "vouch-reboot", "broken-links", "one-way-links"),
        ],
        seed + clusters,
        60 * minutes,
        replicas=5,
    )
    operated = Campaign([*WAIVES] * 2, seed + clusters + 1)
    forgetting = Campaign([*FORGETTING] * 2, seed + clusters + 2, history_s=SHORT_HISTORY_S)
    proxied = Campaign(WITH_TWO_PROXIES * 2, seed + clusters + 3, 60 * minutes, two_proxies=True)
    attacked = Campaign(HOSTILE * 2, seed + clusters + 4, 60 * minutes)
    fenced = Campaign(FENCING, seed + clusters + 5, 60 * minutes, fence_after_s=SHORT_SILENCE_S)
    trusted = [*TRUSTING * 2, "13-empty", "snapshot-deaths", *BAD_DISKS]
    trusting = Campaign(trusted, seed + clusters + 6, trust_disks=True)
    misled = Campaign([*FALSE_WORD], seed + clusters + 7)
    also = ["1", "3", "4", "13-old", "14", "15", "agent-restarts", "rolling-restart"]
    shared = Campaign([*SHARING * 2, *also], seed + clusters + 8, 60 * minutes, **SHARED_SITE)
    restored = Campaign([*SHARING_RESTORED] * 2, seed + clusters + 9, **SHARED_SITE)
    large = Campaign(["16"], seed, fleet=FLEET)
    special = [operated, forgetting, proxied, attacked, fenced, trusting, misled, shared, restored]
    if lossy:
        power_cuts = [*LOSING_WRITES, "vouch-blackout", "cold-start", "vouch-reboot"] * 2
        special.append(Campaign(power_cuts, seed + clusters + 20, loses_writes=True))
    special.append(Campaign(FULL_QUEUE, seed + clusters + 21))
    special.append(Campaign([*TRAINING, *REVOKING], seed + clusters + 22, **TRAINING_SITE))
    special.append(Campaign([*REVOKING_RESTORED] * 2, seed + clusters + 23, **SMALL_SITE))
    relayed = [*RELAYED, "dead-agent", "cold-start"]
    special.append(Campaign(relayed, seed + clusters + 30, relays=3, fence_after_s=SHORT_SILENCE_S))
    unfed = [name for name in FENCING if name != "late-rack-off"]
    special.append(
        Campaign(unfed, seed + clusters + 31, fence_after_s=SHORT_SILENCE_S, feeds=False)
    )
    special.append(Campaign(TAPPED, seed + clusters + 40, servers=8, jobs_per_s=2.0, gangs=0))
    return [[*of_three, of_five, *special], [large]]


def only(names: list[str], seed: int, replicas: int | None, cgroups: bool) -> Campaign:
    """Just these schedules, on the kind of cluster that they share in a whole run.

    Other mixes are refused, since what one schedule needs or waives can break another's checks.
    """
    for campaign in chain(*plan(seed, 1, 1.0, cgroups and not set(WITH_CGROUPS).isdisjoint(names))):
        if set(names) <= {*campaign.schedules, *RANDOM * bool(campaign.random_for_s)}:
            campaign = replace(campaign, schedules=names, seed=seed, random_for_s=0.0)
            return replace(campaign, replicas=replicas or campaign.replicas)
    sys.exit(f"No one cluster can play {', '.join(names)} here. Run them apart.")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=random.SystemRandom().randrange(10**6))
    add("--minutes", type=float, default=10.0, help="random schedules fill the time that is left")
    add("--clusters", type=int, default=3, help="of three replicas, beside one of five")
    add("--only", nargs="+", choices=SCHEDULES, help="play just these, on one cluster")
    add("--replicas", type=int, help="with --only")
    add("--part", type=int, nargs="+", help="run just the clusters with these numbers")
    add("--at-once", type=int, default=room(), help="clusters; by default as the cores allow")
    add("--no-cgroups", action="store_true", help="even if this machine has them")
    add("--keep", action="store_true", help="keep the records even if all is well")
    add_tiny(parser, only=["1"], seed=0)
    options = parser.parse_args()
    if not (cgroups := has_cgroups() and not options.no_cgroups):
        print(f"Left out for want of cgroups: {', '.join(WITH_CGROUPS)}", file=sys.stderr)
    if why := why_no_lossy_disks():
        print(f"Left out: {', '.join(LOSING_WRITES)}, since {why}", file=sys.stderr)
    rounds = plan(options.seed, options.clusters, options.minutes, cgroups, not why)
    if options.only:
        rounds = [[only(options.only, options.seed, options.replicas, cgroups)]]
    elif options.part:
        campaigns = [campaign for together in rounds for campaign in together]
        rounds = [[campaigns[number] for number in options.part]]
    folder = Path(tempfile.mkdtemp(prefix="hocket-faults-"))
    print(f"Seed {options.seed}. Follow it in {folder}/*/log", file=sys.stderr)
    result = run(rounds, folder, options.at_once)
    failed = bool(result["violations"] or result["unfinished"])
    if not (failed or options.keep):
        shutil.rmtree(folder)
    print(json.dumps(result | {"seed": options.seed}))
    return failed


def room() -> int:
    return max(1, int(len(os.sched_getaffinity(0)) / CORES_A_CLUSTER))


def usual_minutes(campaign: Campaign) -> float:
    return max(
        campaign.random_for_s / 60,
        MINUTES_A_SCHEDULE * len(campaign.schedules),
        *(MINUTES_WITH.get(name, 0) for name in campaign.schedules),
    )


def play(campaigns: list[Campaign], folders: list[Path], at_once: int) -> list[int]:
    """Starts the longest cluster that is left whenever there is room. Returns the exit codes."""
    started: dict[int, subprocess.Popen[bytes]] = {}
    try:
        for number, campaign in sorted(enumerate(campaigns), key=lambda it: -usual_minutes(it[1])):
            while sum(process.poll() is None for process in started.values()) >= at_once:
                time.sleep(1)
            started[number] = launch(campaign, folders[number])
        return [started[number].wait() for number in sorted(started)]
    finally:
        for process in started.values():
            process.kill()


def run(rounds: list[list[Campaign]], folder: Path, at_once: int) -> dict[str, object]:
    campaigns = [campaign for together in rounds for campaign in together]
    folders = [folder / str(number) for number in range(len(campaigns))]
    codes: list[int] = []
    for together in rounds:
        codes += play(together, folders[len(codes) :], at_once)
    histories = [read_history(each / "records") for each in folders]
    violations, unfinished = [], [f"cluster {n} broke off" for n, code in enumerate(codes) if code]
    for number, (campaign, history) in enumerate(zip(campaigns, histories, strict=True)):
        waives = WAIVES | FORGETTING | FALSE_WORD | SHARING_RESTORED | REVOKING_RESTORED
        waived = {promise for name in campaign.schedules for promise in waives.get(name, ())}
        violations += [f"cluster {number}: {what}" for what in judge(history, waived)]
        played = {episode.name for episode in history.episodes if not episode.missed}
        unfinished += (f"schedule {name}" for name in campaign.schedules if name not in played)
    print(*violations[:SHOWN], sep="\n", file=sys.stderr)
    return {"violations": len(violations), "unfinished": unfinished} | tally(histories)


if __name__ == "__main__":
    sys.exit(main())
