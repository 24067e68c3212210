"""A real Prometheus scrapes a site with the files in deploy/, and answers Grafana's queries."""

import json
import math
import re
import shutil
import subprocess
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import urlopen

import pytest
import yaml

from hocket.lab.lab import Lab, lab_cluster
from tests.end_to_end.terminal import Terminal
from tests.installed import PROMETHEUS
from tests.waiting import eventually

DEPLOY = Path(__file__).parents[2] / "deploy"

pytestmark = pytest.mark.skipif(not PROMETHEUS.exists(), reason="run `make test-tools`")


@pytest.fixture
def ask(tmp_path):
    """Asks the Prometheus of a site on which one job runs and another waits for its quota."""
    hocket, log = Terminal(tmp_path), tmp_path / "prometheus.log"
    with Lab(lab_cluster(1, 2), hocket.site, policy="best-fit", loopback=True) as lab:
        hocket.run("quota vision 8")
        for _ in range(2):
            hocket.script("--tenant vision --accelerators 8 --process-per server", "sleep 600")
        hocket.run("issue user prometheus --out .")
        shutil.copy(DEPLOY / "alerts.yml", tmp_path)
        settings = yaml.safe_load((DEPLOY / "prometheus.yml").read_text())
        targets = [it.api_url.removeprefix("https://") for it in lab.site.replicas]
        scraped = {"scrape_interval": "2s", "static_configs": [{"targets": targets}]}
        settings["scrape_configs"][0] |= scraped
        (tmp_path / "prometheus.yml").write_text(yaml.safe_dump(settings))
        program = PROMETHEUS / "usr/bin/prometheus"
        command = [program, "--config.file=prometheus.yml", "--storage.tsdb.path=series"]
        command += ["--web.listen-address=127.0.0.1:0"]
        with log.open("w") as errors, subprocess.Popen(command, cwd=tmp_path, stderr=errors) as it:
            try:
                eventually(lambda: "Server is ready" in log.read_text() or it.poll() is not None)
                assert it.poll() is None, log.read_text()
                listening = eventually(
                    lambda: re.search(r"(127\.0\.0\.1:[1-9]\d*)", log.read_text())
                )

                def ask(query):
                    hocket.run("usage")  # so that there are requests to time
                    return answer(listening[1], query)

                yield ask
            finally:
                it.kill()


def answer(address, query):
    form = urlencode({"query": query.replace("$__rate_interval", "5m")})
    with urlopen(f"http://{address}/api/v1/query?{form}") as reply:
        series = json.load(reply)["data"]["result"]
    return [(it["metric"], value) for it in series if math.isfinite(value := float(it["value"][1]))]


def test_every_panel_of_the_dashboard_has_data(ask):
    panels = json.loads((DEPLOY / "grafana.json").read_text())["panels"]
    for target in (target for panel in panels for target in panel["targets"]):
        labels, _ = eventually(lambda target=target: ask(target["expr"]))[0]
        assert set(re.findall(r"{{(\w+)}}", target.get("legendFormat", ""))) <= labels.keys()
    first = {panel["title"]: panel["targets"][0]["expr"] for panel in panels}
    eventually(lambda: ask(first["GPUs in use"]) == [({}, 0.5)])
    for title in "GPUs by tenant", "GPUs that queued jobs ask for":  # not once for each replica
        eventually(lambda title=title: ({"tenant": "vision"}, 8) in ask(first[title]))
