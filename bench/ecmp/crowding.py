"""Jobs that have no choice but to cross spines, as when a cluster's free servers are scattered."""

from collections.abc import Mapping, Sequence

from hocket.lab.lab import Lab
from hocket.lab.trial import Emulation, Trial
from hocket.model import api, routes

Places = Mapping[Emulation, Sequence[int]]


def start_scattered(lab: Lab, places: Places) -> Trial:
    """Timing is off. Servers are drained until their job comes, so each finds only its own free."""
    trial = Trial(lab)
    with lab.client() as client:
        client.set_timing(False)
        for server in range(lab.cluster.servers):
            client.call(routes.DRAIN, api.Reason("kept for its job"), server=server)
        for job, servers in places.items():
            for server in servers:
                client.call(routes.UNDRAIN, api.Input(), server=server)
            trial.start([job])
    return trial
