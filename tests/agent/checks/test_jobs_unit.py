"""An agent under systemd starts only beside the unit that ends its jobs at a shutdown."""

import os
import subprocess

import pytest


@pytest.fixture
def active_units(unstarted, tmp_path, monkeypatch):
    """Makes the agent a child of a made-up systemd. Returns the file that lists active units."""
    (units := tmp_path / "units").touch()
    (systemctl := tmp_path / "systemctl").write_text(f'#!/bin/sh\ngrep -qx "$3" {units}')
    systemctl.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("INVOCATION_ID", "1f")
    unstarted.program = f"import os; os.getppid = lambda: 1; {unstarted.program}"
    return units


def test_it_refuses_to_start_without_the_unit(unstarted, active_units):
    command = [*unstarted.command, "--single-user"]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert ended.returncode and "hocket-jobs.service is not running" in ended.stderr


def test_it_starts_with_the_unit(unstarted, active_units, scheduler):
    active_units.write_text("hocket-jobs.service\n")
    unstarted.start(scheduler)
    assert scheduler.status.problem == ""
