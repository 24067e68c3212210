"""What the lab's spines really forward, counted by nftables on the spines themselves."""

import json
import subprocess
from collections import Counter, defaultdict

from hocket.lab import wiring
from hocket.lab.fabric import Fabric, tool
from hocket.model.cluster import Cluster

_COUNT = """
flush ruleset
table ip count {
    set flows { type ipv4_addr . ipv4_addr; flags dynamic; counter; }
    chain forwarded {
        type filter hook forward priority 0
        meta l4proto $protocol ip length > 1000 add @flows { ip saddr . ip daddr }
    }
}
"""

Flow = tuple[int, int]  # source and destination server


class SpineCounters:
    """Bytes by flow and spine, from when it is made. Acknowledgements are left out."""

    def __init__(self, cluster: Cluster, fabric: Fabric, protocol: str = "tcp") -> None:
        self._servers = {wiring.address(server): server for server in range(cluster.servers)}
        self._spines = [fabric.enter(f"spine{spine}") for spine in range(cluster.spines)]
        rules = _COUNT.replace("$protocol", protocol)
        for spine in self._spines:
            subprocess.run([*spine, tool("nft"), "--file", "-"], input=rules, text=True, check=True)

    def spines(self) -> dict[Flow, int]:
        """The spine that has carried the most of each flow."""
        carried: dict[Flow, Counter[int]] = defaultdict(Counter)
        for number, spine in enumerate(self._spines):
            listing = subprocess.check_output(
                [*spine, tool("nft"), "--json", "list set count flows"]
            )
            for entry in json.loads(listing)["nftables"][1]["set"].get("elem", ()):
                source, destination = map(self._servers.__getitem__, entry["elem"]["val"]["concat"])
                carried[source, destination][number] = entry["elem"]["counter"]["bytes"]
        return {flow: by_spine.most_common(1)[0][0] for flow, by_spine in carried.items()}
