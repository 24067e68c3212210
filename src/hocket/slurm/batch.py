"""From a batch script and its #SBATCH lines to a job.

spec = batch_job(Path("train.sbatch"), client.pools())
client.submit(spec)
"""

import math
import os
import re
import socket
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

from hocket.client.logins import login_variables
from hocket.model import words
from hocket.model.batch import KILL_WAIT_S, OF_A_COMPONENT, SERVING_SCRIPT
from hocket.model.errors import HocketError
from hocket.model.pool import Pool, PoolView
from hocket.model.script_cues import cues_in
from hocket.model.spec import MOST_PRIORITY, JobSpec, to_spec
from hocket.slurm import pyxis
from hocket.slurm.allocation import Allocation, allocate, variables_of
from hocket.slurm.commands import SBATCH, overridden
from hocket.slurm.early_checks import check_steps, needs_runtime
from hocket.slurm.environment import exported_as_text, job_named, umask_variable
from hocket.slurm.node_ranges import allocate_range
from hocket.slurm.options import UNLIMITED_S, Options, cannot_honour, is_on, number, time_limit_s
from hocket.slurm.script import check_text, options_of, read_script
from hocket.slurm.shape import GPU_OPTIONS, gpu_counts, gpu_type, wants_no_gpus

RESTARTS = 3  # what --requeue allows, after servers are lost

_DESCRIBES_IT = re.compile(r"SLURM_(?!SUBMIT_|OPEN_MODE).*|HOCKET_GPUS_PER_NODE")

_AS_THEY_ARE = {
    "account": "tenant",
    "after-save": "after_save",
    "array": "array",
    "exclude": "exclude",
    "reservation": "reservation",
}

Tell = Callable[[str], object]  # is given what the submitter should know


def batch_job(path: Path, pools: Sequence[Pool], *arguments: str, **options: str) -> JobSpec:
    """The options override the script's, as in `job_name="trial"`."""
    script = read_script(path)
    words = [
        f"--{name.replace('_', '-')}" + f"={value}" * (value != "")
        for name, value in options.items()
    ]
    given = {name: it for word in words for name, it in SBATCH.parse([word])[0].items()}
    return to_spec(job_fields(script, [str(path), *arguments], options_of(script, given), pools))


def resized(options: Options, accelerators: int) -> Options:
    """The options for the same job on this many accelerators, with as many tasks on a node."""
    if not accelerators:
        return _without(options, *GPU_OPTIONS) | {"gpus": "0"}
    kept = _without(options, "nodes", *GPU_OPTIONS)
    if (per_task := gpu_counts(options).per_task) and accelerators % per_task:
        raise HocketError(f"--accelerators must be a multiple of --gpus-per-task={per_task}")
    if per_task or "ntasks-per-node" in kept:
        kept.pop("ntasks", None)
    if "gpus-per-task" in options:
        kept["gpus-per-task"] = options["gpus-per-task"]
    return kept | {"gpus": f"{gpu_type(options)}:{accelerators}".lstrip(":")}


def with_sizes(options: Options, given: Mapping[str, Any], pools: Sequence[Pool]) -> Options:
    """The options that mean these fields of a `JobSpec`, so that the job's variables are true."""
    pool = _pool(options, pools)
    if (accelerators := given.get("accelerators")) is not None:
        options = resized(options, accelerators)
        if 0 < accelerators < pool.accelerators_per_server:
            options = _without(options, "exclusive")
    if servers := given.get("servers"):
        options = options | {"nodes": str(servers)}
        if (nodes := len(allocate(options, pool).tasks)) != servers:
            raise HocketError(f"--servers {servers} is more than the script's {nodes} tasks")
    if gib := given.get("memory_gib"):
        options = overridden(options, {"mem": str(math.ceil(1024 * gib))})
    return _with_cores(options, given["cores"], pool) if given.get("cores") else options


def _with_cores(options: Options, cores: int, pool: Pool) -> Options:
    """The tasks stay where they were, and share so many cores on each node."""
    was, _, is_a_range = allocate_range(options, pool)
    kept = _without(options, "exclusive", "cpus-per-gpu") | {"mincpus": str(cores)}
    if not is_a_range:
        kept["nodes"] = str(len(was.tasks))
    if "exclusive" in options and was.gpus[0]:
        kept = _without(kept, "gres", "gpus")
        kept["gpus-per-node"] = f"{gpu_type(options)}:{was.gpus[0]}".lstrip(":")
    tasks = number(options, "ntasks-per-node") or was.tasks[0]
    if "cpus-per-task" in options:
        kept["cpus-per-task"] = str(max(1, cores // tasks))
    return kept | ({"overcommit": ""} if tasks > cores else {})


def _without(options: Options, *names: str) -> Options:
    return {name: value for name, value in options.items() if name not in names}


def job_fields(
    script: str,
    command: Sequence[str],
    options: Options,
    pools: Sequence[Pool],
    tell: Tell = lambda _: None,
    has_components: bool = False,
) -> dict[str, Any]:
    """The fields of the `JobSpec`. `command` is the script's name and its arguments."""
    check_text(script)
    fields, allocation = allocation_fields(command, options, pools, tell)
    has_image = bool(options.get("container-image"))
    check_steps(script, None if has_components else allocation, has_image, tell)
    batch = {
        "script": script,
        "gpus": allocation.gpus[0],
        "append": options.get("open-mode", "").lower().startswith("a"),
        "requeue": "no-requeue" not in options,
        "only_if_lost": "requeue" in options,
        "no_kill": is_on(options, "no-kill"),
        "needs_runtime": needs_runtime(script),
        "notice": _notice(options["signal"]) if "signal" in options else None,
    }
    if batch["no_kill"] and (has_components or "after-save" in options):
        tell("--no-kill does nothing beside hetjob or --after-save: a lost server ends the job.")
    usual_output = "slurm-%A_%a.out" if "array" in options else "slurm-%j.out"
    files = {"output": _file_pattern(options.get("output", usual_output))}
    if options.get("error"):
        files["error"] = _file_pattern(options["error"])
    return fields | files | {"batch": batch}


def set_fields(
    script: str, command: Sequence[str], every: Sequence[Options], pools: Sequence[Pool], tell: Tell
) -> list[dict[str, Any]]:
    """As `job_fields`, for each component of a job. See `components`."""
    first = job_fields(script, command, every[0], pools, tell, has_components=len(every) > 1)
    if len(every) == 1:
        return [first]
    if any("array" in options for options in every):
        raise HocketError("a heterogeneous job cannot be an array")
    parts = [first, *(job_fields(SERVING_SCRIPT, command[:1], it, pools, tell) for it in every[1:])]
    for index, part in enumerate(parts):
        own = {name: it for name, it in part["env"].items() if _DESCRIBES_IT.fullmatch(name)}
        first["login_env"] |= {f"{name}{OF_A_COMPONENT}{index}": it for name, it in own.items()}
    dependency = ",".join(filter(None, (part.pop("dependency", "") for part in parts)))
    first |= {"dependency": dependency or None, "hold": any(part["hold"] for part in parts)}
    first["restarts"] = max(part["restarts"] for part in parts)
    batches = [part["batch"] for part in parts]
    again = {
        "requeue": all(it["requeue"] for it in batches),
        "only_if_lost": bool(first["restarts"]),
    }
    for part in parts:
        part["batch"] |= again
    cues = cues_in(script)
    for part in parts[1:]:
        part["batch"]["script"] += "".join(f"{cue}\n" for cue in cues)
        part |= {"hold": False, "output": None, "error": None, "restarts": first["restarts"]}
        part |= {"flow_factor": 1, "login_env": {}, "pass_env": []}  # its steps bring their own
        if (notice := part["batch"]["notice"]) and notice["to_script"]:
            part["batch"]["notice"] = None
    return parts


def _file_pattern(text: str) -> str:
    return os.devnull if text.lower() == "none" else text


def tell_if_no_gpu(accelerators: int, options: Options, pools: Sequence[Pool], tell: Tell) -> None:
    """A training would run on processors. Tools that say --parsable may read stderr for the id."""
    is_silent = accelerators or wants_no_gpus(options) or "parsable" in options
    if not is_silent and _pool(options, pools).accelerators_per_server:
        tell("It names no GPU, so it gets none. Ask for them with --gpus-per-node.")


def allocation_fields(
    command: Sequence[str], options: Options, pools: Sequence[Pool], tell: Tell
) -> tuple[dict[str, Any], Allocation]:
    """Those fields that `sbatch` shares with `salloc`, and what the job is sure to get."""
    SBATCH.check_together(options)
    pool = _pool(options, pools)
    allocation, fewest_nodes, size_range = allocate_range(options, pool)
    for note in SBATCH.notes(options):
        tell(note)
    if len(allocation.gpus) > 1 and sum(allocation.gpus) < (held := allocation.accelerators):
        holds = f"holds {'up to ' * bool(size_range)}{held} accelerators"
        tell(f"A job of several servers takes whole ones, so it {holds}.")
    variables = exported_as_text(options.get("export", "ALL"), login_variables())
    fields = {
        **{field: options[name] for name, field in _AS_THEY_ARE.items() if options.get(name)},
        **pyxis.job_fields(options),
        "accelerators": allocation.accelerators,
        "servers": 1 if allocation.accelerators else len(allocation.tasks),
        **size_range,
        "cores": allocation.cores,
        "memory_gib": allocation.memory_gib,
        "command": list(command),
        "name": options.get("job-name", Path(command[0]).name),
        "pool": None if pool is pools[0] else pool.name,
        "time_limit_s": _limit_s(options, pool, tell),
        "grace_s": min(KILL_WAIT_S, pool.most_grace_s if isinstance(pool, PoolView) else math.inf),
        "priority": _priority(options),
        "hold": "hold" in options,
        "tap": "no-tap" not in options,
        "borrow": _borrows(options, pool, allocation, tell),
        "restarts": RESTARTS * ("requeue" in options),
        "workdir": str(Path(options.get("chdir", "")).absolute()),
        "env": variables.assigned | variables_of(options, allocation) | _variables(options, pool),
        "login_env": variables.inherited | {"SLURM_SUBMIT_HOST": socket.gethostname()},
        "pass_env": variables.named + pyxis.kept_variables(options),
    }
    if segment := number(options, "segment"):
        fields["segment"] = segment
    if dependency := options.get("dependency"):
        if "+" in dependency:  # which Hocket would take for a part of a set
            raise cannot_honour(f"--dependency={dependency}", "it has no delay after a job")
        fields["dependency"] = re.sub(r"[0-9_]+", lambda job: job_named(job[0]), dependency)
    return fields, allocation._replace(tasks=allocation.tasks[:fewest_nodes])


def _limit_s(options: Options, pool: Pool, tell: Tell) -> float | None:
    """None leaves it to the pool, which would give its usual limit even to `--time=UNLIMITED`."""
    if (limit_s := time_limit_s(options.get("time", "0"))) or "time" not in options:
        return limit_s
    if longest_s := pool.longest_limit_s:
        tell(f"Its time limit is {words.duration(longest_s)}, the longest that its pool allows.")
    return (longest_s or UNLIMITED_S) if pool.usual_limit_s else None


def _borrows(options: Options, pool: Pool, allocation: Allocation, tell: Tell) -> bool:
    """Only a QOS that an operator has named for that has any effect."""
    names = pool.borrow_qos if isinstance(pool, PoolView) else ()
    if not (qos := options.get("qos", "").lower()):
        return False
    if qos not in names:
        known = f"only {' or '.join(names)} borrows" if names else "no QOS borrows"
        tell(f"--qos does nothing, since {known} on this site; see `hocket borrow-qos`.")
    elif not allocation.accelerators:
        tell("--qos does nothing, since a job without a GPU needs no quota.")
    return qos in names and bool(allocation.accelerators)


def _pool(options: Options, pools: Sequence[Pool]) -> Pool:
    """The first pool that is among the partitions, and has the type of GPU that is asked for."""
    names = ", ".join(f"{pool.name} ({pool.accelerator})".removesuffix(" ()") for pool in pools)
    found = list(pools)
    if partitions := options.get("partition"):
        found = [pool for name in partitions.split(",") for pool in pools if pool.name == name]
        if not found:
            raise HocketError(f"--partition={partitions} names no pool; there are {names}")
    wishes = {"the GPU type": gpu_type(options), "--constraint": options.get("constraint", "")}
    for wish, text in wishes.items():
        if text:
            kinds = set(text.lower().split("|"))
            found = [p for p in found if kinds & {p.name.lower(), p.accelerator.lower()}]
        if not found:
            raise HocketError(f"{wish} {text} fits no pool that the job may use; there are {names}")
    return found[0]


def _priority(options: Options) -> int:
    nice = 100 if options.get("nice") == "" else number(options, "nice", -(10**9)) or 0
    return max(-MOST_PRIORITY, (number(options, "priority", 0) or 0) - nice)


def _notice(text: str) -> dict[str, Any]:
    found = re.fullmatch(r"(?:R:|(R?BR?:))?(?:SIG)?(\w+)(?:@([0-9]{1,9}))?", text.upper())
    names = {"1": "HUP", "2": "INT", "10": "USR1", "12": "USR2", "15": "TERM"}
    if not found or (name := names.get(found[2], found[2])) not in names.values():
        known = ", ".join(names.values())
        raise HocketError(f"Hocket cannot honour --signal={text}; it can send {known}")
    return {"signal": f"SIG{name}", "before_s": int(found[3] or 60), "to_script": bool(found[1])}


def _variables(options: Options, pool: Pool) -> dict[str, str]:
    variables = {"SLURM_SUBMIT_DIR": str(Path.cwd()), "SLURM_JOB_PARTITION": pool.name}
    if reservation := options.get("reservation"):
        variables["SLURM_JOB_RESERVATION"] = reservation
    if mode := options.get("open-mode"):
        variables["SLURM_OPEN_MODE"] = mode[0].lower()
    return variables | umask_variable()
