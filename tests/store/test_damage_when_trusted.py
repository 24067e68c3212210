"""As `test_damage`, on a site that trusts its disks. It is apart so as to run beside that."""

import itertools
from pathlib import Path

import pytest

from tests.store.test_damage import start_from_cold
from tests.store.wreck import AHEAD, BEHIND, FILES, HARMS


@pytest.mark.slow
@pytest.mark.parametrize("victim", [AHEAD, BEHIND], ids=["ahead", "behind"])
def test_each_file_is_damaged_in_each_way(tmp_path: Path, victim: int) -> None:
    start_from_cold(tmp_path, victim, True, itertools.product(FILES, HARMS))
