"""A task's limits: the cores and memory of its slots, which its cgroup enforces.

They follow from the task's slots alone. So no two trainings' limits overlap, and a new agent needs
to know nothing of what an earlier one gave out. A CPU job has no slots, and gets `spare_cores`. On
a server with accelerators it *gives way*: it runs only on a core that no training wants just then,
and is the first that the kernel kills if the whole machine lacks memory. A training that names no
memory leaves room for the margin, so that is rare. Its limit never depends on what runs beside it.

A task's shim works for its job, so it runs on the job's cores, though outside its cgroup. With the
cpu controller the whole job counts there as one rival, so no number of threads can starve the shim.
A real-time thread could, and that controller may refuse one. So where jobs may have such threads, a
shim has a higher real-time priority instead. Beside jobs of root's, shims run on any core.
"""

import itertools
import logging
import math
import os
import resource
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path

from hocket.agent.executor.device_filter import deny
from hocket.agent.executor.ports import deny_ports
from hocket.agent.executor.spare_cores import shared_out
from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.shim.orders import TaskLimits
from hocket.model import hostlist, words
from hocket.model.errors import HocketError
from hocket.model.messages import Launch
from hocket.model.resources import Limit, ServerSize

JOBS_SHARE_OF_MEMORY = 0.95  # the rest is for the system, the agent and the shims
GIB = 1 << 30
_JOBS_SHARE_OF_THREADS = 0.5  # of the machine's; what small jobs get beyond their part is extra
_LEAST_THREADS = 8192  # of one task
_HIGHEST_PRIORITY = 99
_ROUNDING_GIB = 1 / 64  # the scheduler counts each job in whole MiB

log = logging.getLogger(__name__)


class Crowded(Exception):
    """A CPU job cannot start here, since trainings have taken what it needs."""


@dataclass(frozen=True)
class Limits:
    """What this server has for jobs, and which limits it cannot enforce."""

    cores: Sequence[int]  # neighbours in the list are neighbours in the hardware
    memory_gib: float
    unenforced: dict[Limit, str]  # with the reason
    holds_shims: bool = False
    around_gib: Callable[[], float] = lambda: math.inf  # the limit of any cgroup around the tasks
    shim_priority: int = 0  # real-time, if it holds shims by that
    threads: int = 0  # that the machine can have; 0: they cannot be limited

    def of(self, launch: Launch) -> TaskLimits:
        spec, size = launch.spec, launch.size.capped(len(self.cores), self.memory_gib)
        if launch.slots and size.slots_for(spec) > len(launch.slots):
            has = words.resources(size.cores, size.memory_gib)
            raise HocketError(f"it reserved too few slots, since this server now has only {has}")
        limits = TaskLimits(gives_way=True) if launch.is_beside_trainings else TaskLimits()
        if launch.is_beside_trainings and self.holds_shims:
            limits["idle_weight"] = True
        if "cores" not in self.unenforced and not launch.slots:
            limits["spare_cores"] = min(size.cores_of(spec, 0), len(self.cores))
        elif "cores" not in self.unenforced:
            cores = _cores_of(self.cores, launch.slots, size.slots)
            limits["cores"] = sorted(cores[: size.cores_of(spec, len(launch.slots))])
            limits["holds_shim"] = self.holds_shims
            if self.shim_priority:
                own = [os.sched_getscheduler(0), os.sched_getparam(0).sched_priority]
                limits["shim_priority"], limits["scheduling"] = self.shim_priority, own
            held = size.held(spec.cores or 0, 0.0, len(launch.slots)).cores
            limits["lent_cores"] = cores[held : len(limits["cores"])]
        memory_gib = size.memory_of(spec, len(launch.slots))
        if self.threads:
            share = _JOBS_SHARE_OF_THREADS * memory_gib / self.memory_gib
            limits["threads"] = max(_LEAST_THREADS, int(share * self.threads))
        if "memory" not in self.unenforced:
            real_gib = min(self.memory_gib, self.around_gib() * JOBS_SHARE_OF_MEMORY)
            if launch.slots and memory_gib and not spec.memory_gib:
                memory_gib *= _part_beside_the_margin(size, real_gib)
            limits["memory_gib"] = memory_gib
            if launch.is_beside_trainings:
                amount = size.held(spec.cores or 0, spec.memory_gib or 0.0, 0)
                limits["in_margin"] = not launch.borrows and size.fits_margin(amount)
                limits["server_memory_gib"] = max(size.memory_gib, real_gib * limits["in_margin"])
        return limits

    def arrange_cores(self, tasks: Mapping[str, TaskLimits]) -> None:
        """Gives each CPU job its cores anew. `tasks` has all the server's, by cgroup."""
        jobs = {Cgroup(it): tasks[it]["spare_cores"] for it in tasks if "spare_cores" in tasks[it]}
        used = {core for its in tasks.values() for core in its.get("cores", ())}
        lent = {core for its in tasks.values() for core in its.get("lent_cores", ())}
        before = [(wanted, _cores_in(cgroup)) for cgroup, wanted in jobs.items()]
        after = shared_out(self.cores, used, lent, before)
        for cgroup, (_, old), new in zip(jobs, before, after, strict=True):
            if new != old and cgroup.folder.exists():
                with suppress(OSError) if old else nullcontext():  # it may be ending
                    _limit_cores(cgroup, new)


def _part_beside_the_margin(size: ServerSize, real_gib: float) -> float:
    """Of its share. It is what a training holds, or more if the machine has more than it offers."""
    return min(1.0, 7 / 8 + max(0.0, real_gib / size.memory_gib - 1))


def find_limits(trial: Cgroup, jobs_are_root: bool) -> Limits:
    """Measures the machine, and tries each kind of limit on an empty cgroup."""
    cores = sorted(os.sched_getaffinity(0), key=_place_of)
    memory_gib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / GIB
    memory_gib = math.floor(memory_gib * JOBS_SHARE_OF_MEMORY * 8) / 8
    tries: dict[Limit, Callable[[], None]] = {
        "cores": lambda: _limit_cores(trial, cores),
        "memory": lambda: _limit_memory(trial, memory_gib),
        "devices": lambda: deny(trial.folder, ()),
    }
    unenforced = {}
    trial.create()
    for limit, attempt in tries.items():
        try:
            attempt()
        except OSError as error:
            unenforced[limit] = str(error)
    holds_shims, priority = (
        (False, 0) if "cores" in unenforced else _how_to_hold_shims(trial, jobs_are_root)
    )
    threads = _threads_of_the_machine(trial)
    trial.remove()
    around_gib = trial.memory_around_gib
    return Limits(cores, memory_gib, unenforced, holds_shims, around_gib, priority, threads)


def enforce(cgroup: Cgroup, limits: TaskLimits) -> None:
    """Call it before any process joins the cgroup."""
    if "cores" in limits:
        _limit_cores(cgroup, limits["cores"])
    if limits.get("holds_shim"):
        _holder_of("cpu", cgroup)
    if limits.get("idle_weight"):
        _make_idle(_holder_of("cpu", cgroup))
    if "memory_gib" in limits:
        _limit_memory(cgroup, limits["memory_gib"])
    if "threads" in limits:
        _holder_of("pids", cgroup).write("pids.max", str(limits["threads"]))
    if "hidden" in limits:
        deny(cgroup.folder, limits["hidden"])
    if limits.get("closed_ports"):
        deny_ports(cgroup.folder, limits["closed_ports"])


def check_memory_is_free(new: TaskLimits, tasks: Mapping[str, TaskLimits]) -> None:
    """Turns away a CPU job that cannot run again, if it could be killed as soon as it grew.

    `tasks` has all the server's, by cgroup, with the new one.
    """
    if not new.get("in_margin"):
        return
    margin_gib = sum(its["memory_gib"] for its in tasks.values() if its.get("in_margin"))
    trainings = [Cgroup(folder) for folder, its in tasks.items() if not its.get("gives_way")]
    used_gib = sum(sum(cgroup.memory_bytes()) for cgroup in trainings) / GIB
    if used_gib and used_gib + margin_gib > new["server_memory_gib"] + _ROUNDING_GIB:
        raise Crowded("trainings there use the memory that it needs")


def give_whole_share(cgroup: Cgroup, limits: TaskLimits) -> None:
    """To a training that release 0.4 started with less, beside a CPU job."""
    if "lent_memory_gib" in dict(limits):
        with suppress(OSError):  # it may have ended
            _limit_memory(cgroup, limits["memory_gib"])


def vacate(parent: Cgroup) -> None:
    """Moves a cgroup's processes to a child. One that has any cannot give its children limits."""
    if _has_processes(parent):
        child = Cgroup(parent.folder / "idle")
        child.create()
        for pid in parent.pids():
            with suppress(ProcessLookupError):
                child.write("cgroup.procs", str(pid))


def can_guard_ports(trial: Cgroup) -> bool:
    trial.create()
    try:
        deny_ports(trial.folder, ())
    except OSError as error:
        log.warning("Jobs are not kept from each other's ports: %s.", error)
        return False
    finally:
        trial.remove()
    return True


def inherits_real_time() -> bool:
    """Whether a child of this process has a real-time priority, or may take one."""
    is_real_time = os.sched_getscheduler(0) in (os.SCHED_FIFO, os.SCHED_RR)
    return is_real_time or resource.getrlimit(resource.RLIMIT_RTPRIO)[1] != 0


def _how_to_hold_shims(trial: Cgroup, jobs_are_root: bool) -> tuple[bool, int]:
    """Whether by the cpu controller, or else by which real-time priority."""
    try:
        if jobs_are_root:
            raise OSError("jobs run as root, and may take any priority")
        if inherits_real_time():
            return False, _priority_above_jobs()
        _holder_of("cpu", trial)
    except OSError as error:
        log.warning("Shims are not kept to their jobs' cores: %s.", error)
        return False, 0
    return True, 0


def _priority_above_jobs() -> int:
    """Raises `OSError` if a shim could not take it."""
    allowed = resource.getrlimit(resource.RLIMIT_RTPRIO)[1]
    allowed = _HIGHEST_PRIORITY if allowed == resource.RLIM_INFINITY else allowed
    priority = min(max(allowed, os.sched_getparam(0).sched_priority) + 1, _HIGHEST_PRIORITY)
    with ThreadPoolExecutor(1) as thread:
        thread.submit(os.sched_setscheduler, 0, os.SCHED_RR, os.sched_param(priority)).result()
    return priority


def _threads_of_the_machine(trial: Cgroup) -> int:
    """0 if a job's cannot be limited."""
    try:
        _holder_of("pids", trial).write("pids.max", str(_LEAST_THREADS))
    except OSError as error:
        log.warning("Jobs may have any number of processes: %s.", error)
        return 0
    return min(int(Path("/proc/sys/kernel", it).read_text()) for it in ("pid_max", "threads-max"))


def _cores_of(cores: Sequence[int], slots: Sequence[int], all_slots: int) -> list[int]:
    """The slots' cores, one of each slot in turn. They are shared if there are too few."""
    bounds = [slot * len(cores) // all_slots for slot in range(all_slots + 1)]
    parts = [cores[bounds[slot] : max(bounds[slot] + 1, bounds[slot + 1])] for slot in slots]
    in_turn = itertools.chain.from_iterable(itertools.zip_longest(*parts))
    return [core for core in dict.fromkeys(in_turn) if core is not None]


def _place_of(core: int) -> tuple[int, ...]:
    """Its NUMA node, then the first thread of its physical core."""
    folder = Path(f"/sys/devices/system/cpu/cpu{core}")
    nodes = [int(node.name.removeprefix("node")) for node in folder.glob("node[0-9]*")]
    with suppress(OSError):
        threads = (folder / "topology/thread_siblings_list").read_text()
        return *nodes, int(threads.replace("-", ",").partition(",")[0]), core
    return *nodes, core, core


def _limit_cores(cgroup: Cgroup, cores: Sequence[int]) -> None:
    holder = _holder_of("cpuset", cgroup)
    if holder is not cgroup:  # in version 1 it is born with no memory nodes
        holder.write("cpuset.mems", holder.parent.read("cpuset.mems"))
    holder.write("cpuset.cpus", ",".join(map(str, cores)))


def _cores_in(cgroup: Cgroup) -> list[int]:
    """None if it has no such limit yet, or no longer."""
    with suppress(OSError):
        if text := cgroup.twins().get("cpuset", cgroup).read("cpuset.cpus").strip():
            return list(map(int, hostlist.expand(f"[{text}]")))
    return []


def _make_idle(holder: Cgroup) -> None:
    """By the best means that the kernel has."""
    least = {"cpu.idle": "1", "cpu.weight": "1", "cpu.shares": "2"}
    for name in itertools.islice((it for it in least if (holder.folder / it).exists()), 1):
        holder.write(name, least[name])


def _limit_memory(cgroup: Cgroup, memory_gib: float) -> None:
    """Swap is not allowed, where the kernel counts it: it would slow the server's other jobs."""
    holder, size = _holder_of("memory", cgroup), str(int(memory_gib * GIB))
    if holder is not cgroup and memory_gib > cgroup.memory_limit_gib():
        with suppress(FileNotFoundError):  # this limit may never be below the next
            holder.write("memory.memsw.limit_in_bytes", size)
    holder.write("memory.max" if holder is cgroup else "memory.limit_in_bytes", size)
    for name, value in ("memory.swap.max", "0"), ("memory.memsw.limit_in_bytes", size):
        with suppress(FileNotFoundError):
            holder.write(name, value)


def _holder_of(controller: str, cgroup: Cgroup) -> Cgroup:
    """Makes the controller's files appear, and returns the cgroup that has them."""
    if twin := cgroup.twins().get(controller):
        twin.create()
        return twin
    parent = cgroup.parent
    if controller not in parent.read("cgroup.controllers").split():
        raise OSError(f"the cgroup {parent.folder} is not offered the {controller} controller")
    if _has_processes(parent):
        raise OSError(f"the cgroup {parent.folder} has processes of its own; see --cgroup-parent")
    parent.write("cgroup.subtree_control", f"+{controller}")
    return cgroup


def _has_processes(cgroup: Cgroup) -> bool:
    """The root, which has no type, is exempt from the rule against them."""
    return (cgroup.folder / "cgroup.type").exists() and bool(cgroup.pids())
