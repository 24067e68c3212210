"""A script that ends by itself, just as a stop looks at it, is not taken for its trainer."""

import os
import signal
import subprocess
from typing import Any
from unittest.mock import patch

from hocket.agent.shim import process_tree, saving


def test_though_it_no_longer_shows_that_it_was_a_shell() -> None:
    script = "trap 'rm -f scratch' TERM; echo; read -r _; :"
    pipe = subprocess.PIPE
    with subprocess.Popen(["bash", "-c", script], stdin=pipe, stdout=pipe) as shell:
        assert shell.stdin and shell.stdout and shell.stdout.readline()

        def find_and_let_it_end(*arguments: Any) -> list[process_tree.Branch]:
            found = process_tree.find_handlers(*arguments)
            assert found and shell.stdin
            shell.stdin.close()
            os.waitid(os.P_PID, shell.pid, os.WEXITED | os.WNOWAIT)
            return found

        save = saving.Save(signal.SIGTERM, [shell.pid], True)
        with patch.object(saving, "find_handlers", find_and_let_it_end):
            save.advance([shell.pid])
        assert not save.has_begun
