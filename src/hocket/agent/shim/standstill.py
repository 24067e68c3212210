"""Pausing all of a task, while its shim makes sure that the job's other servers do the same.

A trainer that gets the job's warning tells its peers, and all save and exit with 0. A script on a
server that had not heard yet would take that for the end of training. So each task stands still
until all do, and is then signalled before it is continued. Standard library only, for the shim.
"""

import signal
import time
from collections.abc import Iterable, Mapping

from hocket.agent.shim.orders import Orders
from hocket.agent.shim.outcome import ExitRecord
from hocket.agent.shim.peers import Peers
from hocket.agent.shim.process_tree import Branch, Process, find_handlers, read_process
from hocket.agent.shim.steps import Steps
from hocket.agent.timeouts import PAUSING_S, PEER_AGREES_S, PEERS_WAIT_S, WRAPPER_TURN_S

MOST_PROCESSES = 10_000


def pause_all(children: Iterable[int]) -> list[Process]:
    """Parents come first, so that none sees its child pause.

    It waits a while for them, since one that has yet to pause would die of its warning too soon.
    """
    paused = list(filter(None, map(read_process, children)))
    for process in paused:  # which grows
        process.send(signal.SIGSTOP)
        if len(paused) < MOST_PROCESSES:
            paused += process.children()
    until_s = time.monotonic() + PAUSING_S
    for process in paused:
        while time.monotonic() < until_s and _still_runs(process):
            time.sleep(WRAPPER_TURN_S)
    return paused


def _still_runs(process: Process) -> bool:
    return (now := process.now()) is not None and not (now.is_paused or now.state == "Z")


def continue_all(paused: list[Process], last_signals: Mapping[Process, int]) -> None:
    """Children come first: the kernel hangs up on a paused group whose parent dies."""
    left = {process.pid: (process, number) for process, number in last_signals.items()}
    for process in reversed(paused):
        if process.pid in left:
            process.send(left.pop(process.pid)[1])
        process.send(signal.SIGCONT)
    for process, number in left.values():
        process.send(number)


def patience_s(orders: Orders) -> float:
    """How long a trainer that has a wrapper waits for a silent server, before the grace begins."""
    return max(PEERS_WAIT_S, orders["grace_s"])


def bare_patience_s(failure: ExitRecord | None) -> float:
    """Likewise for one with no wrapper. At a time limit the other shims pause unasked."""
    return PEER_AGREES_S if failure and failure["cause"] == "time_limit" else PEERS_WAIT_S


def go_on_unagreed(steps: Steps, wrapped_trainers: Iterable[Process]) -> None:
    """Sees that a script on the silent server cannot take what follows for the end of training."""
    if not steps.peers.has_first_agreed():
        steps.disavow()
    for trainer in wrapped_trainers:
        trainer.send(signal.SIGKILL)


def handlers(children: Iterable[int], number: int) -> list[Branch]:
    """The processes that could act on this signal, and so tell another server of it."""
    roots = filter(None, map(read_process, children))
    return [it for root in roots for it in find_handlers((root,), number, lambda _: False, True)]


def not_to_be_warned(branches: Iterable[Branch], peers: Peers) -> list[Process]:
    """The trainers among them whose save could let a script on a silent server go on.

    That server is taken to have wrappers if it has said so, or if these have.
    """
    if peers.have_vouched():
        return []
    has_wrappers = peers.awaits_a_guard()
    return [
        trainer
        for *above, trainer in branches
        if trainer.role == "program"
        if has_wrappers or any(each.role != "launcher" for each in above)
    ]


def bare_roots(branches: list[Branch]) -> set[int]:
    """The shim's children that are only trainers or launchers, and so need not stand still."""
    others = {
        branch[0].pid
        for branch in branches
        if branch[-1].role != "program" or any(each.role != "launcher" for each in branch[:-1])
    }
    return {branch[0].pid for branch in branches} - others
