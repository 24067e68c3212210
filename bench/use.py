"""How soon idle jobs are named, and what the reports of use cost a relay or proxy.

`lab`: real replicas and agents with default settings and emulated accelerators. Jobs sleep, train,
compile and load. All agents are restarted meanwhile, and the leader is killed at the end.

`cost`: one collector's processor time for a report from every server, through decoding and keeping,
with jobs of one server and with one job of them all.
"""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path

from msgspec import msgpack

from bench.tiny import add_tiny
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.api import JobQuery
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.messages import FROM_AGENT, Uses
from hocket.model.relays import Parcel, Share
from hocket.model.spec import JobSpec
from hocket.model.use import USE_REPEATED_S, TaskUse, UseReport
from hocket.scheduler.telemetry.collector import Collector
from hocket.scheduler.telemetry.parcels import Member, News, Poll

COMPILE = "while :; do python -c 'sum(range(10**7))'; sleep 1; done"
LOAD = "import time\nf = open('/dev/zero', 'rb')\nwhile f.read(2**20): time.sleep(1)"
TRAIN = (
    "import time\nfrom hocket.gate import Gate\ngate = Gate()\n"
    "while True:\n time.sleep(2)\n with gate.burst(): time.sleep(0.1)"
)
JOBS = {  # by name: servers, and the command of each
    "sleeps": (1, ("sleep", "900")),
    "sleeps-on-two": (2, ("sh", "-c", "while sleep 1; do date; done")),
    "trains": (1, (sys.executable, "-c", TRAIN)),
    "compiles": (1, ("sh", "-c", COMPILE)),
    "loads": (1, (sys.executable, "-c", LOAD)),
    "first-compiles": (2, ("sh", "-c", f'[ "$NODE_RANK" = 0 ] || sleep 900; {COMPILE}')),
}


def on_a_lab(lasts_s: float) -> dict[str, object]:
    named_s: dict[str, float] = {}
    with Lab(lab_cluster(1, 8), Path(tempfile.mkdtemp()), loopback=True) as lab:
        client, began_s = lab.client(), time.monotonic()

        def idle() -> list[str]:
            return sorted(job.name for job in client.jobs(JobQuery(idle=True)).jobs)

        def watch(until_s: float) -> None:
            while (passed_s := time.monotonic() - began_s) < until_s:
                for name in idle():
                    named_s.setdefault(name, round(passed_s))
                time.sleep(1)

        for name, (servers, command) in JOBS.items():
            client.submit(JobSpec(command, 8 * servers, name, "server"))
        watch(lasts_s / 3)
        for agent in lab.agents:
            agent.kill()
            agent.start()
        watch(lasts_s)
        (leader := lab.leader()).kill()
        under_a_new_leader = idle()
        leader.start()
        view = client.cluster()
        return {
            "named_after_s": named_s,
            "under_a_new_leader": under_a_new_leader,
            "running": view.jobs["running"],
            "held_unused": view.goodput.held_unused,
            "training": round(view.goodput.training, 3),
        }


def report_us(servers: int, width: int) -> float:
    """What a collector spends on one."""
    answers: list[Parcel] = []
    collector, use = Collector(0, 0, 1, answers.append, float), TaskUse(7, 1, 0, 8, 96, 70_000)

    def poll(*live: Member) -> News:
        collector.receive(Parcel(0, msgpack.encode([Poll(0, live, None, 0, 0, servers)])))
        return msgpack.decode(answers.pop().data, type=News)

    poll(poll().sender)
    messages = []
    for server in range(servers):
        job, inlet = str(server // width), collector.inlet(server)
        inlet.admit({job: Share(1, server % width, width, 8)})
        messages.append((inlet, AGENT_PROTOCOL.encode(Uses((UseReport(job, 1, use),)))))
    began_s = time.process_time()
    for inlet, data in messages * 3:
        message = FROM_AGENT.decode(data)
        assert isinstance(message, Uses)
        inlet.hear(message)
    took_s = time.process_time() - began_s
    assert sum(it.use.total.unused for it in poll().summaries if it.use) == 7 * servers
    return round(1e6 * took_s / (3 * servers), 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=["lab", "cost"], default=["lab", "cost"])
    parser.add_argument("--servers", type=int, default=100_000)
    parser.add_argument("--seconds", type=float, default=300)
    add_tiny(parser, servers=100, seconds=1)
    options = parser.parse_args()
    found = on_a_lab(options.seconds) if "lab" in options.parts else {}
    if "cost" in options.parts:
        widest, each_us = min(16_384, options.servers), report_us(options.servers, 1)
        found |= {"report_us": each_us, "wide_report_us": report_us(widest, widest)}
        found["cores"] = round(each_us / 1e6 * options.servers / USE_REPEATED_S, 4)
    print(json.dumps(found))


if __name__ == "__main__":
    main()
