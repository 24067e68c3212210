"""A site's prolog and epilog fail and are slow, while agents and the leader die."""

import time
from collections import defaultdict
from pathlib import Path

from tests.faults.history import read_starts
from tests.faults.rig import Broken, expect
from tests.faults.schedules.scene import RESIDENT_GANG, Scene
from tests.faults.schedules.settings import drain

# A folder named for its kind and its job's width makes one run fail.
# None fails on server 0, which `challenges` keeps undraining.
HOOK = """
cd "$(dirname "$0")"
run="$1 $HOCKET_SERVER $HOCKET_JOB $HOCKET_ATTEMPT"
echo "began $run" >>runs
sleep 0.3
if [ "$HOCKET_SERVER" != 0 ] && rmdir "$1-$SLURM_JOB_NUM_NODES" 2>/dev/null; then
    : >>"failed-$HOCKET_SERVER"; echo "failed $run" >>runs; exit 1
fi
echo "passed $run" >>runs
"""
KINDS = "prolog-1", "prolog-3", "epilog-1"


def failing_hooks(scene: Scene) -> None:
    (folder := scene.rig.records / f"hooks-{scene.load.new_key()}").mkdir()
    (folder / "hook").write_text(HOOK)
    (folder / "runs").touch()
    options = [f"--{kind}=sh {folder}/hook {kind}" for kind in ("prolog", "epilog")]
    agents, servers = scene.rig.lab.agents, scene.rig.clients.operator.servers
    commands = [agent.command for agent in agents]

    def failed() -> set[int]:
        return {int(run[2]) for run in _runs(folder) if run[0] == "failed"}

    try:
        _restart_with(scene, [[*command, *options] for command in commands])
        for kind in KINDS:
            (folder / kind).mkdir()
        gang = scene.submit(RESIDENT_GANG)
        expect("each kind of failure", lambda: not any((folder / it).exists() for it in KINDS))
        _restart_with(scene, [agent.command for agent in agents])
        scene.depose()
        scene.until(gang, "running")
        expect("their servers to be drained", lambda: all(servers()[n].drained for n in failed()))
        scene.cancel(gang)
    finally:
        _restart_with(scene, commands)
        for server in failed():
            ago_s = time.time() - (folder / f"failed-{server}").stat().st_mtime
            scene.faults.note("failed hook", [server], ago_s=ago_s)
            drain(scene, server, False)
    _check_order(scene, folder)


def _restart_with(scene: Scene, commands: list[list[str]]) -> None:
    for server, agent in enumerate(scene.rig.lab.agents):
        scene.faults.kill_agent(server)
        agent.command = commands[server]
        scene.faults.restart(agent)


def _runs(folder: Path) -> list[list[str]]:
    return [line.split() for line in (folder / "runs").read_text().splitlines()]


def _check_order(scene: Scene, folder: Path) -> None:
    """Each runs once and in its turn, and an attempt whose prolog has failed starts nowhere."""
    by_task = defaultdict[tuple[str, ...], list[str]](list)
    for what, kind, *task in _runs(folder):
        by_task[tuple(task)].append(f"{'began' if what == 'began' else 'ended'} {kind}")
    whole = ["began prolog", "ended prolog", "began epilog", "ended epilog"]
    for task, seen in by_task.items():
        if seen != whole[: len(seen)]:
            raise Broken(f"the hooks of {task} ran as {seen}")
    refused = {(run[3], int(run[4])) for run in _runs(folder) if run[:2] == ["failed", "prolog"]}
    for start in read_starts(scene.rig.records):
        if (start.job, start.attempt) in refused:
            raise Broken(f"job {start.job} began, though its prolog had failed")
