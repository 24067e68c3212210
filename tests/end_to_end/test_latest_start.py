"""The first job's latest start in the lab, through the command line."""

from pathlib import Path

import pytest

from tests.end_to_end.terminal import Terminal
from tests.waiting import eventually

SERVER = "--accelerators 8 --process-per server"


def test_it_is_shown_and_outlasts_a_leader(namespaces: None, tmp_path: Path) -> None:
    def latest_start_s() -> float | None:
        return (hocket.json(f"why {first}")["explanation"] or {}).get("latest_start_s")

    hocket = Terminal(tmp_path)
    hocket.run("up --detach --racks 1 --servers-per-rack 2 --spines 1")
    try:
        assert "by 2h00m" in hocket.run("max-delay 2h")
        assert "2h00m, for the first job" in hocket.run("cluster")
        running = hocket.script(f"{SERVER} --time-limit 1h --grace 1m", "sleep 4000")
        began_s = eventually(lambda: hocket.json(f"status {running}")["started_s"])
        first = hocket.script("--accelerators 16 --process-per server", "true")
        long = hocket.script(f"{SERVER} --time-limit 4h", "sleep 4000")
        promised_s = eventually(latest_start_s)
        assert promised_s == pytest.approx(began_s + 3 * 3600 + 60, abs=60)
        assert "It is first in the queue, and will start within" in hocket.run(f"why {first}")
        assert "Latest start" in hocket.run(f"status {first}")

        epoch = hocket.json("cluster")["epoch"]
        hocket.run("handover")
        eventually(lambda: hocket.json("cluster")["epoch"] > epoch)
        assert eventually(latest_start_s) == promised_s
        assert hocket.json(f"status {long}")["state"] == "queued"
        hocket.run(f"cancel {running}")
        hocket.run(f"wait {first}")
    finally:
        hocket.run("down")
