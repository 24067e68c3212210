"""Which traps a shell has, whether one has begun, and whether `shells` can run them."""

import signal
from itertools import takewhile
from typing import NamedTuple

from hocket.agent.shim.bash_state import ON_EXIT, state_of
from hocket.agent.shim.family import Member, trees
from hocket.agent.shim.traps import END, END_AT_ONCE, PRELUDE_VARIABLE


def traps_of(shell: Member, number: int) -> list[int]:
    """Those that a forced end runs: on this signal or else on SIGTERM, and on EXIT.

    With a trap on EXIT bash catches every fatal signal, and every shell catches SIGINT. A fork of
    bash that still catches SIGRTMAX has yet to drop its parent's traps.
    """
    process = shell.process
    if shell.role != "shell" or (process.is_fork and process.catches(END)):
        return []
    known = state_of(shell.pid).traps
    marks = {number: number, signal.SIGTERM: signal.SIGTERM, ON_EXIT: signal.SIGVTALRM}
    found = [it for it, mark in marks.items() if process.catches(mark)]
    found = [it for it in found if it != signal.SIGINT or not (known is None or process.is_fork)]
    found = [it for it in found if known is None or it in known]
    return [it for it in found if it != ON_EXIT][:1] + [ON_EXIT] * (ON_EXIT in found)


class BegunTrap(NamedTuple):
    number: int  # of its signal, or `ON_EXIT`; that of ERR is above all signals
    commands: list[Member]  # all that runs in its foreground


def begun_trap(shell: Member) -> BegunTrap | None:
    if shell.program != "bash" or shell.process.is_fork or not shell.process.catches(END):
        return None
    if _traps_everything(shell) or (state := state_of(shell.pid)).trap is None:
        return None
    in_front = takewhile(
        lambda it: not (it.process.is_background or it.pid == state.last_background_pid),
        reversed(shell.children),
    )
    return BegunTrap(state.trap, trees(in_front))


def why_traps_cannot_run(shell: Member) -> str:
    """Empty if they can."""
    if shell.process.is_fork:
        return "is in a subshell; put it in the bash script itself"
    if shell.program == "bash" and not shell.process.catches(END):
        return f'is in a bash that has not read BASH_ENV; begin with `. "${PRELUDE_VARIABLE}"`'
    if shell.program != "bash":
        return "cannot be run safely, since that is not bash; use bash"
    if _traps_everything(shell):
        return "cannot be run, since it traps Hocket's signals too; leave out the real-time ones"
    return ""


def is_substituting(shell: Member) -> bool:
    """Whether it waits for a `$(...)`, whose command bash would finish before any trap."""
    own = {end.pipe for end in shell.pipe_ends if not end.reads}  # as make's, to count its jobs
    written = {end.pipe for it in shell.below() for end in it.pipe_ends if not end.reads} - own
    return any(end.pipe in written - {shell.input} for end in shell.pipe_ends if not end.is_named)


def _traps_everything(shell: Member) -> bool:
    return shell.process.catches(END_AT_ONCE - 1)
