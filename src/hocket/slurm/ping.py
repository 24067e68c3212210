"""`scontrol ping`: the leader is the primary controller, and the other replicas are its backups."""

from hocket.client import Client, Unavailable
from hocket.model.batch import CLUSTER_NAME
from hocket.slurm import json_form
from hocket.slurm.options import Options


def ping(options: Options) -> int:
    with Client.for_site() as client:
        try:
            replicas = sorted(client.cluster().replicas, key=lambda it: not it.leader)
            states = {it.name: it.reachable for it in replicas}
        except Unavailable:
            states = {CLUSTER_NAME: False}
    if "json" in options:
        json_form.check(options)
        pings = [
            {"hostname": name, "responding": is_up, "primary": not place}
            for place, (name, is_up) in enumerate(states.items())
        ]
        json_form.print_document({"pings": pings}, is_dated=False)
    else:
        for place, (name, is_up) in enumerate(states.items()):
            role = f"backup{place}" if place else "primary"
            print(f"Slurmctld({role}) at {name} is {'UP' if is_up else 'DOWN'}")
    return int(not any(states.values()))
