"""Runs many trials side by side in one lab."""

import queue
import shutil
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import hocket
from bench.stops.trial import IMAGE, Case, Result, Trial
from hocket.client import Client
from hocket.lab.lab import Lab, lab_cluster
from tests.agent.rig import has_cgroups
from tests.agent.shared_server import use_runtime
from tests.installed import APPTAINER


def run_trials(cases: Sequence[tuple[Case, bool]], folder: Path, at_once: int) -> Iterator[Result]:
    """Each case says whether it uses the library. Root gives every other server cgroups."""
    servers = at_once * max(case.servers for case, _ in cases)
    cluster = lab_cluster(1, servers, accelerators_per_server=1)
    lab = Lab(cluster, folder / "site", policy="best-fit", loopback=True, replicas=1)
    for server, agent in enumerate(lab.agents):
        agent.command.append("--ramp-up=0")
        if server % 2 and has_cgroups():
            agent.command.remove("--no-cgroups")
    if any(case.contained for case, _ in cases):
        _provide_image(lab, folder / IMAGE)
    clients = queue.SimpleQueue[Client]()

    def run(number: int) -> Result:
        client = clients.get()
        try:
            return Trial(lab, client, folder / str(number), *cases[number]).run()
        finally:
            clients.put(client)
            shutil.rmtree(folder / str(number), ignore_errors=True)

    with lab, ExitStack() as stack, ThreadPoolExecutor(at_once) as threads:
        for _ in range(at_once):
            clients.put(stack.enter_context(lab.client()))
        yield from threads.map(run, range(len(cases)))


def _provide_image(lab: Lab, image: Path) -> None:
    """An empty one for Apptainer, which is lent this machine's programs. Jobs run as nobody."""
    for name in "usr", "etc", "tmp", "var/tmp", "proc", "sys", "dev", "own":
        (image / name).mkdir(parents=True)
    for name in "bin", "sbin", "lib", "lib64":
        (image / name).symlink_to(f"usr/{name}")
    (image / "own/python").symlink_to("/usr/bin/python3")
    lent = {"/usr": "/usr", Path(hocket.__file__).parent: "/own/hocket"}
    lent |= {"/etc/alternatives": "/etc/alternatives"}
    binds = (f"--bind={outside}:{inside}:ro" for outside, inside in lent.items())
    (image / "own/hocket").mkdir()
    (image / "etc/alternatives").mkdir()
    use_runtime(lab.site, " ".join([str(APPTAINER), *binds]))
    (accounts := image.with_name("accounts")).write_text('admin = "nobody"')
    for each in image.parent, lab.folder:
        each.chmod(0o755)
    for agent in lab.agents:
        agent.command[agent.command.index("--single-user")] = f"--accounts={accounts}"
