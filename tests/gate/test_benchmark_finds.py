"""The scripts of `bench/run framework_scripts` that were once wrong, failed or declined in vain."""

import pytest

from bench.framework_scripts.__main__ import outcome, scripts
from tests.installed import needs

pytestmark = [needs("lightning", "transformers", "peft"), pytest.mark.slow]


@pytest.mark.parametrize(
    ("name", "verdict", "cause"),
    [
        ("everyday/lightning/a data module with a split and workers", "exact", ""),
        ("hostile/trainer/a buffer that differs between two ranks", "exact", ""),
        ("hostile/trainer/LoRA with norms that train too", "exact", ""),
        ("hostile/lightning/a function of torch replaced midway", "declined", "functional.relu"),
        ("hostile/lightning/a file that each start empties", "fails", "losses has lost"),
    ],
)
def test_a_find_stays_mended(tmp_path, name, verdict, cause):
    found, why = outcome(name, scripts()[name], tmp_path)
    assert found == verdict and cause in why, why
