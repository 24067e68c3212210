"""Compares the launchers that a job has run with what it was given. It only ever warns."""

from hocket.agent.shim.launcher_watch import READ_VARIABLE, SEPARATE_VARIABLE, LauncherWatch, World
from hocket.agent.shim.orders import Orders


def misfit(orders: Orders, watch: LauncherWatch, apart: World | None, is_due: bool) -> str:
    """What its submitter should know, or "". If `is_due`, a launcher should have run by now."""
    variables, ran = orders["environment"], watch.latest
    here = len(variables.get("HOCKET_SLOTS", "").replace(",", " ").split())
    accelerators = here * (len(orders["peers"]) or 1)
    read = variables.get(READ_VARIABLE, "").replace(",", " ").split()
    given = f"it was started {'once' if read == ['mpirun'] else 'once on each server'}"
    if not ran:
        may_be_unseen = read == ["mpirun"] and not watch.has_other_work  # which can end at once
        if not (read and is_due and accelerators > 1) or may_be_unseen:
            return ""
        return (
            f"{given}, since its script has {read[0]}, but none has been seen to run; if it has "
            "no launcher, give --process-per accelerator"
        )
    if not ran.is_judged:
        return ""
    if (count := len(orders["processes"])) > 1:
        needed = "job" if ran.kind == "mpirun" else "server"
        return (
            f"it was started {count} times on each server, since no launcher was expected, but "
            f"{ran.kind} ran; give --process-per {needed}"
        )
    if read and len(orders["peers"]) > 1 and (ran.kind == "mpirun") != (read == ["mpirun"]):
        return f"{given}, since its script has {read[0]}, but {ran.kind} ran; give --process-per"
    if ran.kind == "accelerate" and accelerators and ran.processes not in (0, accelerators):
        return (
            f"accelerate launch started {ran.processes} process{'es' * (ran.processes > 1)}, and "
            f"the job has {accelerators} accelerator{'s' * (accelerators > 1)}; check its "
            "num_processes"
        )
    if apart:
        return (
            f"its servers ran separate worlds, with WORLD_SIZE={apart.size} here; if each is meant "
            f"to do other work, set {SEPARATE_VARIABLE}=1"
        )
    return ""
