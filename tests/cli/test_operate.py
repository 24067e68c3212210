"""What an operator does, on a running cluster."""

from typing import Any

from hocket.lab.lab import Lab
from tests.cli.shell import Shell
from tests.waiting import eventually


def servers(hocket: Shell) -> dict[str, Any]:
    return {server["name"]: server for server in hocket.json("servers")}


def capacities(hocket: Shell) -> list[float]:
    return [link["gbps"] for link in hocket.json("links")]


def test_the_audit_log_shows_the_latest_changes_last(hocket: Shell) -> None:
    for word in "off", "on":
        hocket.run(f"timing {word}")
    header, row = hocket.run("audit --limit 1 --since now-1hour --by admin").splitlines()
    assert header.split() == ["DATE", "BY", "CHANGE"]
    assert 'admin  PUT /v1/timing {"on":true}' in row


def test_a_drained_server_keeps_its_job_and_takes_no_more(hocket: Shell) -> None:
    old = hocket.running("-n 1")
    hocket.run("drain server0 1 --reason 'new fans'")
    assert hocket.run("servers --state drained").count("new fans") == 2
    new = hocket.script("", "true")
    eventually(lambda: "the cluster has 0 free" in hocket.why(new))
    assert (hocket.state(old), hocket.state(new)) == ("running", "queued")
    hocket.run("undrain server[0-1]")
    hocket.run(f"wait {new}")


def test_a_quota_holds_back_one_tenant_alone(hocket: Shell) -> None:
    hocket.run("quota vision 4")
    hocket.running("-n 4 --tenant vision")
    over = hocket.script("-n 1 --tenant vision", "true")
    hocket.run(f"wait {hocket.script('-n 1', 'true')}")
    assert "no tenant visoin" in hocket.refused("submit --tenant visoin true")
    eventually(lambda: "tenant vision over its quota" in hocket.why(over))
    assert hocket.run("usage").split()[-2:] == ["vision", "4"]
    hocket.run("quota vision none")
    hocket.run(f"wait {over}")
    hours = {row["tenant"]: row["accelerator_hours"] for row in hocket.json("usage")["rows"]}
    assert hours["vision"] > 0
    assert not any(
        row["accelerator_hours"] for row in hocket.json("usage --until 2020-01-01")["rows"]
    )
    assert over in [job["job"] for job in hocket.json("jobs --since now-1h")]
    assert hocket.json("jobs --until yesterday") == []
    assert "is not a date" in hocket.refused("jobs --since soon")


def test_only_an_operator_lets_users_jump_the_queue(hocket: Shell) -> None:
    hocket.script("--tenant urgent --priority 1000", "true")
    hocket.become("alice")
    hocket.script("--tenant urgent --priority -5", "true")
    assert "up to 0" in hocket.refused("submit --tenant urgent --priority 1 true")
    assert "only an operator" in hocket.refused("priority-limit urgent 5")
    hocket.become("admin")
    assert "open to anyone" in hocket.run("priority-limit urgent 5")
    hocket.become("alice")
    hocket.script("--tenant urgent --priority 5", "true")
    assert "up to 5" in hocket.refused("submit --tenant urgent --priority 6 true")
    assert hocket.run("usage").split()[-2:] == ["urgent", "5"]
    hocket.become("admin")
    hocket.run("priority-limit urgent 0")


def test_a_silent_server_keeps_its_slots_until_it_is_fenced(hocket: Shell, lab: Lab) -> None:
    job = hocket.running("-n 16")
    hocket.refused("fence server1")
    lab.power_off(1)
    eventually(lambda: servers(hocket)["server1"]["state"] == "silent")
    hocket.run(f"cancel {job}")
    eventually(lambda: servers(hocket)["server0"]["busy_slots"] == 0)
    assert (hocket.state(job), servers(hocket)["server1"]["busy_slots"]) == ("stopping", 8)
    assert "`hocket fence`" in hocket.why(job)

    hocket.run("fence server1 --reason 'unplugged'")
    assert (hocket.state(job), servers(hocket)["server1"]["busy_slots"]) == ("cancelled", 0)
    lab.start()
    eventually(lambda: servers(hocket)["server1"]["state"] == "up")


def test_a_link_is_marked_both_ways_unless_told_otherwise(hocket: Shell) -> None:
    hocket.run("link down rack1:spine0")
    hocket.run("link degraded spine0:rack0 --gbps 0.05 --one-way")
    assert capacities(hocket) == [0.1, 0.05, 0, 0]
    states = [line.split()[1] for line in hocket.run("links").splitlines()[1:]]
    assert states == ["up", "degraded", "down", "down"]
    hocket.run("link up rack0:spine0")
    hocket.run("link up rack1:spine0")
    assert capacities(hocket) == [0.1] * 4
    assert "no link" in hocket.refused("link down rack9:spine0")


def test_leadership_is_handed_over_under_a_running_job(hocket: Shell) -> None:
    job, before = hocket.running("-n 16"), hocket.json("cluster")
    successor = next(each["name"] for each in before["replicas"] if not each["leader"])
    hocket.run(f"handover {successor}")
    after = hocket.json("cluster")
    assert (after["leader"], after["epoch"] > before["epoch"]) == (successor, True)
    assert hocket.state(job) == "running"


def test_only_a_held_job_is_released(hocket: Shell) -> None:
    assert "not held" in hocket.refused(f"release {hocket.running('')}")


def test_a_server_is_added_used_and_removed(hocket: Shell, lab: Lab) -> None:
    assert "the cluster has 16" in hocket.refused("submit -n 24 -- true")
    hocket.run("server add gpu-new --rack 0")
    hocket.run("issue server 2")
    agent = lab.agent_for(2)
    agent.start()
    job = hocket.running("-n 24")
    assert servers(hocket)["gpu-new"]["jobs"] == [job]
    assert "still holds jobs" in hocket.refused("server remove gpu-new")

    hocket.run(f"cancel {job}")
    hocket.await_state(job, "cancelled")
    assert "has no order" in hocket.refused("server reclaim gpu-new --dead-replica 1")
    hocket.run("server remove gpu-new")
    agent.kill()
    assert list(servers(hocket)) == ["server0", "server1"]


def test_the_doctor_names_the_limits_that_are_not_enforced(hocket: Shell) -> None:
    told = "on server0 and server1, jobs are not kept to their own cores, memory and devices"
    assert told in hocket.attempt("doctor --json").out
