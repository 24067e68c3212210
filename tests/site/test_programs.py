"""Running an operator's program."""

import asyncio
import signal

from hocket.site.programs import run_program


def test_a_failure_is_seen_though_our_parent_ignored_its_children():
    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        assert asyncio.run(run_program(["sh", "-c", "cat; exit 3"], 60, "sick")) == (3, "sick")
    finally:
        signal.signal(signal.SIGCHLD, before)
