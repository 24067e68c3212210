"""The Python client.

from hocket.client import Client, JobSpec

with Client.for_site() as client:
    job = client.submit(JobSpec(("python", "train.py"), accelerators=16)).job
    print(client.wait(job).state)
"""

from hocket.client.client import Client
from hocket.client.errors import OutcomeUnknown, Refused, StillRunning, Unavailable
from hocket.model.job import Profile
from hocket.model.spec import JobSpec, new_key

__all__ = [
    "Client",
    "JobSpec",
    "OutcomeUnknown",
    "Profile",
    "Refused",
    "StillRunning",
    "Unavailable",
    "new_key",
]
