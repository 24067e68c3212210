import subprocess

import pytest

from tests.faults.campaign import SANDBOX


@pytest.fixture(scope="session")
def sandbox() -> None:
    trial = subprocess.run([*SANDBOX, "true"], capture_output=True, text=True)
    if trial.returncode:
        pytest.skip(f"the fault runs need user namespaces: {trial.stderr.strip()}")
