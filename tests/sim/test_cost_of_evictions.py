"""A comparison's conclusion counts all that borrowers lose to evictions."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

from hocket.cli.main import run as hocket
from hocket.scheduler.core.attempts import loans
from hocket.sim import comparison

CLUSTER = """[cluster]
racks = 1
servers_per_rack = 2
accelerators_per_server = 8
spines = 1
server_gbps = 400
link_gbps = 400
"""
ROWS = ["submit_s,accelerators,run_s,tenant,qos", "0,8,4000,speech,scavenger"]
ROWS += [f"{600 * n},16,100,vision,normal" for n in range(1, 8)]


def test_it_agrees_with_a_simulation(tmp_path, monkeypatch, capsys):
    def says(line):
        assert hocket(line.split()) == 0
        return " ".join(capsys.readouterr().out.split())

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(comparison, "ProcessPoolExecutor", lambda *_: ThreadPoolExecutor(1))
    (tmp_path / "jobs.csv").write_text("\n".join(ROWS) + "\n")
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    teams = "--borrow=scavenger --quota=vision=16 --quota=speech=8"
    says(f"import jobs.csv --cluster=cluster.toml {teams} --out=ours")
    says("simulate ours --out=run")
    losses = json.loads((tmp_path / "run/summary.json").read_text())["losses"]
    lost = 100 * (losses["evictions"] + losses["evicted_work"])
    said = float(re.search(r"([\d.]+)% to evictions", says("compare ours --seeds=1"))[1])
    assert lost > 4
    assert abs(lost - said) < 2


def test_a_simulated_owner_evicts_more_than_one_entry_would(tmp_path, monkeypatch):
    def summary(out):
        assert hocket(["simulate", "ours", f"--out={out}"]) == 0
        return json.loads((tmp_path / out / "summary.json").read_text())["losses"]

    monkeypatch.chdir(tmp_path)
    (tmp_path / "jobs.csv").write_text("\n".join([*ROWS[:2], *ROWS[1:]]) + "\n")
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    importing = "import jobs.csv --cluster=cluster.toml --borrow=scavenger --out=ours"
    assert hocket(importing.split()) == 0
    at_once = summary("whole")
    monkeypatch.setattr(loans, "EVICTIONS_AN_ENTRY", 1)
    assert at_once["evictions"] and summary("steps") == at_once
