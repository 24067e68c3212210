from collections.abc import Iterator
from pathlib import Path

import pytest

from hocket.model import messages
from hocket.scheduler.api import site
from tests.scheduler.served import Served


@pytest.fixture
def served(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Served]:
    """Two replicas, which never think that an agent has gone silent."""
    monkeypatch.setattr(messages, "AGENT_SILENT_S", 1e6)
    monkeypatch.setattr(site, "RECONNECTING_S", 0.1)
    with Served(tmp_path, replicas=2) as running:
        yield running
