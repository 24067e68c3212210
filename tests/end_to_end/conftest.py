import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.end_to_end.terminal import Terminal

NOBODY = 65534
# The one right that is kept is to read this installation, which may lie in root's home.
AS_NOBODY = (
    f"setpriv --reuid={NOBODY} --regid={NOBODY} --clear-groups "
    "--inh-caps=+dac_read_search --ambient-caps=+dac_read_search"
)


@pytest.fixture
def ordinary_user() -> Iterator[Terminal]:
    folder = Path(tempfile.mkdtemp())
    if os.geteuid() == 0:
        os.chown(folder, NOBODY, NOBODY)
    as_nobody = [*AS_NOBODY.split(), "env", f"HOME={folder}"]
    yield Terminal(folder, as_nobody if os.geteuid() == 0 else [])
    shutil.rmtree(folder, ignore_errors=True)
