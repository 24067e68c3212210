"""`hocket pods`: which racks form pods."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec

from hocket.cli.options import SiteFolder, host_names
from hocket.cli.output import AsJson, note, print_json, print_table, tell_of
from hocket.cli.signatures import Argument, Option
from hocket.client import Client
from hocket.model import routes, words
from hocket.model.api import ClusterView, PodSettings
from hocket.model.errors import HocketError
from hocket.model.spec import in_words


def pods(
    racks: Annotated[
        list[str] | None, Argument(help="Each pod's racks, such as 0-47 48-95,97.")
    ] = None,
    cores: Annotated[
        int | None, Option(help="Links up from each pod. At first, one for each spine.")
    ] = None,
    core_link_gbps: Annotated[float | None, Option(help="What each of those carries.")] = None,
    cluster: Annotated[
        Path | None, Option(help="A cluster file from which to take all this instead.")
    ] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """List the pods. An operator can also say which racks form them; running jobs go on."""
    given: dict[str, object] = {"cores": cores, "core_link_gbps": core_link_gbps}
    is_changed = bool(racks) or cores is not None or core_link_gbps is not None
    if cluster and is_changed:
        raise HocketError("give either --cluster, or the racks and the cores")
    with Client.for_site(site) as client:
        view = client.cluster()
        if cluster:
            given = _from_file(cluster, client, view)
        elif is_changed:
            given["pod_of"] = _pod_of(racks, view) if racks else _present_pods(view)
        else:
            _show(view, as_json)
            return
        try:
            settings = msgspec.convert(given, PodSettings)
        except msgspec.ValidationError as error:
            raise HocketError(in_words(error)) from None
        tell_of(client.call(routes.SET_PODS, settings), as_json)


def _show(view: ClusterView, as_json: bool) -> None:
    if as_json:
        print_json(view.pods)
    elif not view.pods:
        note("The site has two tiers, and no pods.")
    else:
        print_table(
            ["pod", "racks", "servers", "up", "accelerators", "busy", "to-the-core"],
            [
                [
                    *(each.pod, words.ranges(each.racks), each.servers, each.servers_up),
                    *(each.slots, each.busy_slots, words.rate(each.core_gbps)),
                ]
                for each in view.pods
            ],
        )


def _present_pods(view: ClusterView) -> list[int | None]:
    if not view.pods:
        raise HocketError("the site has no pods, so name each pod's racks, as in 0-47 48-95")
    return [rack.pod for rack in view.racks]


def _pod_of(lists: Sequence[str], view: ClusterView) -> list[int]:
    pod_of: dict[int, int] = {}
    for pod, racks in enumerate(lists):
        for rack in map(int, host_names(f"[{racks}]")):
            if rack >= len(view.racks):
                raise HocketError(f"there is no rack {rack}")
            if pod_of.setdefault(rack, pod) != pod:
                raise HocketError(f"rack {rack} is given for two pods")
    if missing := [rack for rack in range(len(view.racks)) if rack not in pod_of]:
        raise HocketError(f"no pod is given for these racks: {words.ranges(missing)}")
    return [pod_of[rack] for rack in sorted(pod_of)]


def _from_file(path: Path, client: Client, view: ClusterView) -> dict[str, object]:
    """The file's racks may be numbered differently, so each is known by its servers' names."""
    from hocket.site.cluster_file import load_cluster

    file = load_cluster(path)
    topology = file.topology
    if file.spines != view.spines:
        raise HocketError(f"{path} has {file.spines} spines, and the site keeps its {view.spines}")
    listed = {file.server_name(n): topology.pod(rack) for n, rack in enumerate(file.rack_of)}
    pod_of = {rack.rack: 0 for rack in view.racks if not rack.servers}
    for server in client.servers():
        if (pod := listed.get(server.name)) is not None and (
            pod_of.setdefault(server.rack, pod) != pod
        ):
            raise HocketError(f"{path} has the servers of rack {server.rack} in several pods")
    if missing := [rack.rack for rack in view.racks if rack.rack not in pod_of]:
        raise HocketError(f"{path} has no server of these racks: {words.ranges(missing)}")
    core_gbps = set(file.link_gbps[topology.rack_links :])
    if len(core_gbps) > 1:
        note("The file's core links differ. All get the fastest; mark others with `hocket link`.")
    return {
        "pod_of": [pod_of[rack] for rack in sorted(pod_of)],
        "cores": file.cores or None,
        "core_link_gbps": max(core_gbps, default=None),
    }
