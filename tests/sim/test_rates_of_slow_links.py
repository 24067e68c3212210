"""An import gives its jobs the rates that it prints, however slow the links are."""

import json
import re

from hocket.cli.main import run as hocket

CLUSTER = """[cluster]
racks = 3
servers_per_rack = 2
accelerators_per_server = 8
spines = 1
server_gbps = 0.128
link_gbps = 0.128
"""


def test_jobs_on_a_labs_links_still_send_something(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    rows = "".join(f"{60 * n},24,600,r{n}\n" for n in range(10))
    (tmp_path / "jobs.csv").write_text(f"submit_s,accelerators,run_s,recipe\n{rows}")
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    assert hocket(["import", "jobs.csv", "--cluster=cluster.toml", "--out=ours"]) == 0
    said = re.search(r"at ([\d.]+) to ([\d.]+) Gbit/s", "".join(capsys.readouterr()))
    least, most = map(float, said.groups())
    lines = (tmp_path / "ours/jobs.jsonl").read_text().splitlines()
    rates = [json.loads(line)["gbps"] for line in lines]
    assert len(rates) == 10
    assert 0.9 * least <= min(rates) <= max(rates) <= 1.1 * most
