"""`hocket import-topology`: a cluster file from what Slurm or Kubernetes knows."""

from pathlib import Path
from typing import Annotated, Any

import click
from msgspec import structs

from hocket.cli.output import note
from hocket.cli.signatures import Argument, Option
from hocket.model.cluster import Routing
from hocket.model.errors import HocketError
from hocket.model.topology import MOST_CORES
from hocket.site.cluster_file import MOST_SPINES, format_cluster, with_usual_most_flows
from hocket.site.files import YAML_SUFFIXES
from hocket.site.topology_import import kubernetes, slurm
from hocket.site.topology_import.building import Given, build
from hocket.site.topology_import.pools import with_a_pool_for_each

MOST_ACCELERATORS = 64


def _amount(meaning: str) -> Any:
    return Option(min=0.001, max=1e6, help=meaning)


def import_topology(
    file: Annotated[
        Path,
        Argument(help="Slurm's topology.conf or topology.yaml, or `kubectl get nodes -o json`."),
    ],
    oversubscription: Annotated[
        float | None, _amount("What a full rack's servers can send, over what its links carry.")
    ] = None,
    core_oversubscription: Annotated[
        float | None, _amount("Likewise for a full pod, and its links to the core.")
    ] = None,
    link_gbps: Annotated[float | None, _amount("Or else: from a rack to one spine.")] = None,
    core_link_gbps: Annotated[float | None, _amount("Or else: from a pod to one core.")] = None,
    spines: Annotated[
        int | None,
        Option(min=1, max=MOST_SPINES, help="Links up from a rack. By default as in the file."),
    ] = None,
    cores: Annotated[
        int | None, Option(min=1, max=MOST_CORES, help="Links up from a pod. Likewise.")
    ] = None,
    pod_level: Annotated[
        int | None, Option(min=0, help="The level that is the pod: 1 is just above racks, 0 none.")
    ] = None,
    topology: Annotated[
        list[str] | None,
        Option(help="Which of a topology.yaml. Name blocks and a tree for NVLink racks in pods."),
    ] = None,
    rack_label: Annotated[str | None, Option(help="The nodes' label that names a rack.")] = None,
    pod_label: Annotated[str | None, Option(help="And the one that names a pod.")] = None,
    accelerators_per_server: Annotated[
        int | None, Option(min=1, max=MOST_ACCELERATORS, help="By default as most nodes, or 8.")
    ] = None,
    server_gbps: Annotated[float, _amount("What a server can send, over all rails.")] = 400.0,
    routing: Routing = "hashed",
) -> None:
    """Print a cluster file made from Slurm's topology, or from Kubernetes' node labels."""
    suffix = file.suffix.lower()
    has_labels = rack_label or pod_label or suffix == ".json"
    if topology and (has_labels or suffix not in YAML_SUFFIXES):
        raise HocketError("--topology is for a topology.yaml, whose name must end in .yaml")
    if has_labels:
        tree = kubernetes.read_nodes(file, rack_label, pod_label, accelerators_per_server)
    elif suffix in YAML_SUFFIXES:
        tree = slurm.read_topologies(file, topology or ())
    else:
        tree = slurm.read_conf(file)
    accelerators = accelerators_per_server or tree.accelerators_per_server or 8
    if accelerators > MOST_ACCELERATORS:
        raise HocketError(f"most nodes have {accelerators} accelerators, which is too many")
    rates = link_gbps, oversubscription, core_link_gbps, core_oversubscription
    cluster, notes = build(file, tree, Given(server_gbps, *rates, spines, cores, pod_level))
    cluster = structs.replace(
        cluster,
        accelerators_per_server=accelerators,
        routing=routing,
        hash_known=False,  # a real switch's hash is its own
    )
    cluster, of_pools = with_a_pool_for_each(cluster, tree.models)
    click.echo(format_cluster(with_usual_most_flows(cluster)), nl=False)
    for each in notes + of_pools:
        note(each)
