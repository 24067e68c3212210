"""The lab's power command."""

import asyncio
from pathlib import Path

import pytest

from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.power import enable_fencing
from hocket.site.power import PowerFailed, load_power


def test_a_server_that_was_added_later_is_said_to_have_no_plug_and_is_not_called_off(
    tmp_path: Path,
) -> None:
    lab = Lab(lab_cluster(1, 1), tmp_path / "site", loopback=True)
    try:
        enable_fencing(lab.site, lab.cluster, timeout_s=300)
        power = load_power(lab.site)
        assert power
        with pytest.raises(PowerFailed, match=r"status: extra was added .* has no plug$"):
            asyncio.run(power.is_off("extra"))
    finally:
        lab.stop()
