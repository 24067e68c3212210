"""Reading racks and pods from the labels in a saved `kubectl get nodes -o json`, or `-o yaml`."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

from msgspec import Struct, field

from hocket.model import hostlist
from hocket.model.words import count, listing
from hocket.site.files import YAML_SUFFIXES, BadFile, read_json, read_yaml
from hocket.site.gpu_names import is_a_slice
from hocket.site.topology_import.tree import Switch, Tree, names_in

_ACCELERATORS = "nvidia.com/gpu", "amd.com/gpu", "habana.ai/gaudi", "aws.amazon.com/neuron"
# The labels that name a node's model of accelerator, best first.
_MODELS = (
    *("nvidia.com/gpu.product", "amd.com/gpu.product-name", "amd.com/gpu.device-id"),
    *("cloud.google.com/gke-accelerator", "k8s.amazonaws.com/accelerator", "gpu.nvidia.com/class"),
    *("karpenter.k8s.aws/instance-gpu-name", "node.kubernetes.io/instance-type"),
)
_LIKELY = "topo", "clique", "rack", "block", "pod", "leaf", "nvlink"  # in the names of labels


class _Metadata(Struct):
    name: str
    labels: dict[str, str] = {}


class _Status(Struct):
    capacity: dict[str, str] = {}


class _Node(Struct):
    metadata: _Metadata
    status: _Status = field(default_factory=_Status)

    @property
    def model(self) -> str:
        """Empty if nothing says. Where GPUs are shared by time, their label has a suffix."""
        named = next(filter(None, map(self.metadata.labels.get, _MODELS)), "")
        return named.removesuffix("-SHARED")

    @property
    def is_sliced(self) -> bool:
        """Whether MIG has divided any of its GPUs."""
        kinds = (kind for kind, count in self.status.capacity.items() if count != "0")
        return any(map(is_a_slice, (self.model, *kinds)))

    @property
    def accelerators(self) -> int:
        """Where GPUs are shared, by time or by MPS, the capacity counts their shares.

        Where DRA hands them out, it has none.
        """
        shares, real = (
            self.metadata.labels.get(f"nvidia.com/gpu.{it}", "") for it in ("replicas", "count")
        )
        counts = (self.status.capacity.get(kind, "") for kind in _ACCELERATORS)
        listed = [int(each) for each in counts if each.isdecimal()]
        is_shared = shares.isdecimal() and int(shares) > 1
        return int(real) if real.isdecimal() and (is_shared or not listed) else sum(listed)


class _Nodes(Struct):
    items: list[_Node]


def read_nodes(
    path: Path, rack_label: str | None, pod_label: str | None, accelerators: int | None
) -> Tree:
    """Takes the nodes with so many accelerators. By default that is the commonest number."""
    nodes = (read_yaml if path.suffix.lower() in YAML_SUFFIXES else read_json)(path, _Nodes).items
    if rack_label is None:
        raise BadFile(f"{path}: name a --rack-label, and a --pod-label{_likely_labels(nodes)}")
    notes = []
    for label in filter(None, [rack_label, pod_label]):
        if not (labelled := [node for node in nodes if node.metadata.labels.get(label)]):
            raise BadFile(f"{path}: no node has the label {label}{_likely_labels(nodes)}")
        notes += _left_out(nodes, labelled, f"without the label {label}")
        nodes = labelled
    if not (whole := [node for node in nodes if not node.is_sliced]):
        raise BadFile(f"{path}: MIG has sliced its nodes' GPUs, and Hocket needs whole ones")
    notes += _left_out(nodes, whole, "whose GPUs MIG has sliced")
    nodes = whole
    if sizes := Counter(node.accelerators for node in nodes if node.accelerators):
        accelerators = accelerators or sizes.most_common(1)[0][0]
        if not (alike := [node for node in nodes if node.accelerators == accelerators]):
            raise BadFile(f"{path}: its nodes have {listing(list(sizes))} accelerators")
        notes += _left_out(nodes, alike, f"without {count(accelerators, 'accelerator')}")
        nodes = alike
    pods = defaultdict[str, dict[str, list[str]]](lambda: defaultdict(list))
    for node in nodes:
        labels, name = node.metadata.labels, node.metadata.name
        pods[labels.get(pod_label or "", "")][labels[rack_label]] += names_in(name, f"{path}")
    if pod_label and len(pods) > 1 and all(len(racks) == 1 for racks in pods.values()):
        notes.append(f"Left out {pod_label}, which joins no racks. Are the two labels swapped?")
    models = {node.metadata.name: node.model for node in nodes}
    return Tree(_switches(pods, str(path)), notes, accelerators, models)


def _switches(pods: dict[str, dict[str, list[str]]], where: str) -> dict[str, Switch]:
    """A rack's label need only differ from the others of its pod."""
    switches: dict[str, Switch] = {}
    for pod in hostlist.in_order(pods):
        racks = {f"{pod}/{rack}": pods[pod][rack] for rack in hostlist.in_order(pods[pod])}
        switches |= {name: Switch(where, hostlist.in_order(own)) for name, own in racks.items()}
        switches[f"pod {pod}"] = Switch(where, below=list(racks), is_implied=True)
    below = [f"pod {pod}" for pod in pods]
    return switches | {"all pods": Switch(where, below=below, is_implied=True)}


def _left_out(nodes: Sequence[_Node], kept: Sequence[_Node], why: str) -> list[str]:
    names = {node.metadata.name for node in kept}
    lost = [node.metadata.name for node in nodes if node.metadata.name not in names]
    return [f"Left out {count(len(lost), 'node')} {why}: {listing(lost)}."] if lost else []


def _likely_labels(nodes: Sequence[_Node]) -> str:
    values = Counter(
        key for key, _ in {it for node in nodes for it in node.metadata.labels.items()}
    )
    likely = [
        f"{key} ({count(values[key], 'value')})"
        for key in sorted(values, key=lambda key: (-values[key], key))
        if any(word in key for word in _LIKELY)
    ]
    return f"; its nodes have {listing(likely, most=12)}" if likely else ""
