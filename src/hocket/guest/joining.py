"""What `hocket up` settles before a node joins: that it is alone, its name and the landlord."""

import fcntl
import itertools
import os
import shlex
import signal
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from hocket.agent.executor.orders import agent_tags
from hocket.agent.shim.tags import kill_tagged
from hocket.agent.timeouts import KILL_AGAIN_S
from hocket.guest import landlord
from hocket.guest.allocation import Allocation, survey, take_the_steps_cores
from hocket.guest.keeper import ENDING_SIGNALS, NODE_VARIABLE, keep
from hocket.guest.records import Records, split_command
from hocket.lab.processes import is_alive, power_off, variable_of, with_descendants
from hocket.model.errors import HocketError


def join(
    records: Records,
    allocation: Allocation,
    command: str | None,
    agent_options: Sequence[str],
    tell: Callable[[str], None],
) -> None:
    """Returns once the node has left. `command` is to be the site's landlord."""
    with records.lock_of(allocation.name, allocation.node).open("a") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            if allocation.is_named:
                where = f"{allocation.node}, for {allocation.name}"
                raise HocketError(f"`hocket up` is already running on {where}") from None
            for number in ENDING_SIGNALS:
                signal.signal(number, signal.SIG_IGN)
            fcntl.flock(lock, fcntl.LOCK_EX)  # Slurm's WaitTime kills a step once any task has left
            return
        _join_alone(records, allocation, command, agent_options, tell)


def _join_alone(
    records: Records,
    given: Allocation,
    command: str | None,
    agent_options: Sequence[str],
    tell: Callable[[str], None],
) -> None:
    if given.is_named:
        own = given._replace(name=_begin_stay(records, given))
    else:
        own = given._replace(name=landlord.with_true_restarts(given.name))
        take_the_steps_cores(os.environ)
    if records.must_leave(own.name):
        raise HocketError(f"the allocation {own.name} has left this site for good")
    is_quiet = False
    try:
        node = survey(own.node, os.environ)
        if own.is_first:
            settle_landlord(records, own.name, command)
        is_quiet = keep(records, own, node, agent_options, tell)
    finally:
        if own.is_first and own.nodes > 1:  # the others can do nothing without it
            records.tell_to_leave(own.name)
        _end_leftovers(records, own.name, own.node)
    if is_quiet and own.is_named:
        _end_if_told_to_leave(records, own.name, own.node)
    tell(f"{own.node} has left. The queue stays in {records.site_folder}.")


def _begin_stay(records: Records, allocation: Allocation) -> str:
    """A named machine may come back after `hocket down`. To the site it is then another."""
    for number in itertools.count(1):
        if not records.has_ended(stay := landlord.stay_name(allocation.name, number)):
            _end_leftovers(records, stay, allocation.node)
            if not _end_if_told_to_leave(records, stay, allocation.node):
                break
    return stay


def _end_if_told_to_leave(records: Records, stay: str, node: str) -> bool:
    """Call it only once nothing of this node runs. A stay with no other node is then over."""
    if is_over := records.must_leave(stay) and all(it.name == node for it in records.nodes(stay)):
        records.note_ended(stay)
    return is_over


def _end_leftovers(records: Records, allocation: str, node: str) -> None:
    """The processes that have outlived a killed reaper."""
    mark = str(records.lock_of(allocation, node))

    def is_marked(process: psutil.Process) -> bool:
        with suppress(psutil.Error):
            is_own = process.uids().real == os.getuid() and is_alive(process)
            return is_own and variable_of(process, NODE_VARIABLE) == mark
        return False

    while marked := list(filter(is_marked, psutil.process_iter())):
        power_off(with_descendants(marked))
    if (server := records.server_of(allocation, node)) is not None:
        while not kill_tagged(agent_tags(records.server_folder(server) / "data")):
            time.sleep(KILL_AGAIN_S)


def settle_landlord(records: Records, own: str, command: str | None) -> None:
    """A new command is the whole site's, so it is kept only if it passes for every allocation."""
    old = records.landlord()
    new = old if command is None else split_command(command)
    if "/" in new[0]:
        new = [str(Path(new[0]).absolute()), *new[1:]]
    word = _word_of(new, own, own)
    if word == landlord.ENDED:  # so another would fence its servers at the first silence
        raise HocketError(f"the landlord says that this allocation, {own}, has ended")
    if command is None or new == old:
        return
    if word != landlord.RUNNING:
        raise HocketError(f"--landlord is refused, since {word}")
    for other in records.allocations():
        if other == own or records.has_ended(other):
            continue
        if (word := _word_of(new, other, own)) == landlord.RUNNING:
            continue
        before = _word_of(old, other, own)
        if before == landlord.RUNNING or (word == landlord.ENDED != before):
            why = f"it alone says that {other} has ended" if word == landlord.ENDED else word
            cure = f"if it is right, write it into {records.landlord_file}"
            raise HocketError(f"--landlord is refused, since {why}; {cure}")
    records.set_landlord(shlex.join(new))


def _word_of(command: Sequence[str], allocation: str, own: str) -> str:
    """Or else why there is none."""
    try:
        return landlord.ENDED if landlord.has_ended(command, allocation, own) else landlord.RUNNING
    except (HocketError, OSError) as error:
        return str(error)
