"""For tests of what only Hocket's own planner does, since best-fit stands in while that loads."""

from urllib.request import urlopen

from hocket.client import JobSpec
from hocket.lab.lab import Lab
from hocket.site.tls import client_context
from tests.waiting import DEADLINE_S, eventually


def await_planner(lab: Lab) -> None:
    """In a lab of one replica. Whatever placed this job, the metric then tells which it was."""
    with lab.client() as client:
        client.wait(client.submit(JobSpec(("true",))).job, DEADLINE_S)
    url, context = lab.site.replicas[0].api_url, client_context(lab.site, lab.site.person("admin"))

    def has_loaded() -> bool:
        with urlopen(f"{url}/metrics", context=context) as answer:
            return b"\nhocket_planner_failing 0" in answer.read()

    eventually(has_loaded)
