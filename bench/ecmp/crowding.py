"""Jobs that have no choice but to cross spines, as when a cluster's free servers are scattered."""

from collections.abc import Iterable, Mapping, Sequence

from hocket.lab.lab import Lab
from hocket.lab.trial import Emulation, Trial
from hocket.model import api, routes

Places = Mapping[Emulation, Sequence[int]]


def start_scattered(lab: Lab, places: Places) -> Trial:
    """Starts jobs on these servers, untimed. All others are drained, so none waits for a better."""
    trial = Trial(lab)
    with lab.client() as client:

        def drain(servers: Iterable[int]) -> None:
            for server in servers:
                client.call(routes.DRAIN, api.Reason("kept for one job"), server=server)

        client.set_timing(False)
        drain(range(lab.cluster.servers))
        for job, servers in places.items():
            for server in servers:
                client.call(routes.UNDRAIN, api.Input(), server=server)
            trial.start([job])
            drain(servers)
    return trial
