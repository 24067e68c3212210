"""The lab's power command: `python -m hocket.lab.power`, with a fence agent's interface.

It reads `lab=FOLDER`, `plug=SERVER` and `action=off` or `action=status`. A server is off when its
agent and all its jobs' processes are dead. A rack's plug lists its servers, with commas.
"""

import json
import shutil
import sys
from pathlib import Path

import psutil

from hocket.lab.processes import is_alive, power_off, variable_of, with_descendants
from hocket.lab.teardown import marked_processes
from hocket.model.cluster import Cluster
from hocket.site.config import Site
from hocket.site.files import write_secret

SERVER_VARIABLE = "HOCKET_SERVER"


def enable_fencing(site: Site, cluster: Cluster, feeds: bool = False, **settings: object) -> None:
    """Writes `fencing.toml` with these settings. Replicas read it when they start."""
    settings = {"command": [sys.executable, "-P", "-m", __name__], "timeout_s": 10} | settings
    lines = [f"{name} = {json.dumps(value)}" for name, value in settings.items()]
    lines += "[options]", f"lab = {json.dumps(str(site.folder))}", "[servers]"
    lines += (f'"{cluster.server_name(n)}" = {{plug = "{n}"}}' for n in range(cluster.servers))
    if feeds:
        lines += "[feeds]", f"command = {json.dumps(settings['command'])}"
        lines += f"options.lab = {json.dumps(str(site.folder))}", "[feeds.racks]"
        for rack in range(cluster.racks):
            plugs = ",".join(str(n) for n, its in enumerate(cluster.rack_of) if its == rack)
            lines.append(f'rack{rack} = {{plug = "{plugs}"}}')
    write_secret(site.fencing_file, "\n".join(lines).encode() + b"\n")


def processes_of(lab: Path, server: int) -> list[psutil.Process]:
    everyone = with_descendants(marked_processes(lab))
    ours = (each for each in everyone if variable_of(each, SERVER_VARIABLE) == str(server))
    return list(filter(is_alive, with_descendants(ours)))


def switch_off(lab: Path, server: int) -> None:
    while processes := processes_of(lab, server):
        power_off(processes)
    shutil.rmtree(lab / "nodes" / f"server{server}" / "run", ignore_errors=True)


def obey(options: dict[str, str]) -> int:
    lab, servers = Path(options["lab"]), list(map(int, options["plug"].split(",")))
    if options["action"] == "status":
        return 0 if any(processes_of(lab, server) for server in servers) else 2
    if options["action"] != "off":
        return 1
    for server in servers:
        switch_off(lab, server)
    return 0


def read_options() -> dict[str, str]:
    return dict(line.rstrip("\n").split("=", 1) for line in sys.stdin)


if __name__ == "__main__":
    if "plug" not in (given := read_options()):  # not "off", since somebody may run its agent
        sys.exit(f"{given.get('nodename')} was added after the lab began, and so has no plug")
    sys.exit(obey(given))
