"""From a batch script and its #SBATCH lines to a job.

spec = batch_job(Path("train.sbatch"), client.cluster().pools)
client.submit(spec)
"""

import re
import shlex
import socket
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from hocket.client.logins import NOT_TEXT, login_variables
from hocket.model.batch import MOST_SCRIPT_LETTERS
from hocket.model.errors import HocketError
from hocket.model.pool import Pool
from hocket.model.spec import MOST_PRIORITY, JobSpec, to_spec
from hocket.slurm.environment import exported, job_named, umask_variable
from hocket.slurm.options import Options, Syntax, memory_gib, number, time_limit_s
from hocket.slurm.shape import (
    GPU_OPTIONS,
    SHAPE,
    Shape,
    gpu_type,
    gpus_per_task,
    in_short,
    shape_of,
)

RESTARTS = 3  # what --requeue allows, after servers are lost

_HONOURED = f"""
    {SHAPE} exclusive c,cpus-per-task= cpus-per-gpu= mem= mem-per-cpu= mem-per-gpu= container-image=
    J,job-name= t,time= p,partition= C,constraint= A,account= x,exclude= nice priority= H,hold
    a,array= d,dependency= o,output= e,error= open-mode= D,chdir= export= signal= requeue no-requeue
    wrap= parsable Q,quiet W,wait
"""
# Labels, and requests for what Hocket does anyway.
_NEEDLESS = "comment= wckey= switches= wait-all-nodes= kill-on-invalid-dep= mail-type= mail-user="
SBATCH = Syntax(_HONOURED + _NEEDLESS)

_AS_THEY_ARE = {
    "account": "tenant",
    "array": "array",
    "container-image": "image",
    "error": "error",
    "exclude": "exclude",
}
_RIVALS = (
    {"mem", "mem-per-cpu", "mem-per-gpu"},
    {"cpus-per-task", "cpus-per-gpu"},
    {"requeue", "no-requeue"},
    {"gres", "gpus-per-node"},
)
SUFFIXES = ".sbatch", ".slurm"
_DIRECTIVE = "#SBATCH"
_RUNS_SRUN = re.compile(r"(^|[;&|(`])\s*((\w+=\S*|exec|time|if|then|else|do)\s+)*srun(\s|$)")

Tell = Callable[[str], object]  # is given what the submitter should know


def is_batch_script(path: Path) -> bool:
    try:
        if not path.is_file():
            return False
        with path.open(encoding="utf-8-sig", errors="replace") as file:
            return path.suffix in SUFFIXES or bool(_directives(file.read(MOST_SCRIPT_LETTERS)))
    except OSError:
        return False


def read_script(source: Path | int) -> str:
    """From a file or a descriptor. Bytes that are not UTF-8 are kept, to be refused later."""
    is_own = isinstance(source, Path)
    with open(
        source, encoding="utf-8", errors="surrogateescape", newline="", closefd=is_own
    ) as file:
        return file.read(MOST_SCRIPT_LETTERS + 1)


def batch_job(path: Path, pools: Sequence[Pool], *arguments: str, **options: str) -> JobSpec:
    """The options override the script's, as in `job_name="trial"`."""
    script = read_script(path)
    given = {name.replace("_", "-"): value for name, value in options.items()}
    SBATCH.parse([f"--{name}=" for name in given])
    return to_spec(job_fields(script, [str(path), *arguments], options_of(script, given), pools))


def options_of(script: str, given: Options) -> Options:
    """The options of the script's #SBATCH lines, overridden by those that are given."""
    options: Options = {}
    for line_number, line in _directives(script):
        try:
            found, others = SBATCH.parse(shlex.split(re.sub(r"\s#[^'\"]*$|\s#\s.*", "", line)))
            if others:
                raise HocketError(f"Hocket cannot honour {others[0]!r}, which is not an option")
        except (HocketError, ValueError) as error:
            raise HocketError(f"line {line_number} of the script: {error}") from None
        options = _overridden(options, found)
    return _overridden(options, given)


def resized(options: Options, accelerators: int) -> Options:
    """The options for the same job on this many accelerators, with as many tasks on a node."""
    kept = {name: options[name] for name in options.keys() - {"nodes", *GPU_OPTIONS}}
    if (per_task := gpus_per_task(options)) and accelerators % per_task:
        raise HocketError(f"--accelerators must be a multiple of --gpus-per-task={per_task}")
    if per_task or "ntasks-per-node" in kept:
        kept.pop("ntasks", None)
    if "gpus-per-task" in options:
        kept["gpus-per-task"] = options["gpus-per-task"]
    return kept | {"gpus": f"{gpu_type(options)}:{accelerators}".lstrip(":")}


def job_fields(
    script: str,
    command: Sequence[str],
    options: Options,
    pools: Sequence[Pool],
    tell: Tell = lambda _: None,
) -> dict[str, Any]:
    """The fields of the `JobSpec`. `command` is the script's name and its arguments."""
    if len(script) > MOST_SCRIPT_LETTERS:
        raise HocketError(f"a batch script may have {MOST_SCRIPT_LETTERS:,} letters at most")
    if not script.strip():
        raise HocketError("the script is empty")
    if "\0" in script:
        raise HocketError("this is a program, and not a script")
    if script.startswith("\ufeff"):
        raise HocketError("the script begins with a byte-order mark; remove it with dos2unix")
    if found := NOT_TEXT.search(script):
        line_number = script.count("\n", 0, found.start()) + 1
        raise HocketError(f"line {line_number} of the script is not UTF-8; convert it with iconv")
    if "\r\n" in script:
        raise HocketError("the script has DOS line breaks; convert it with dos2unix")
    if options.get("container-image"):
        _check_for_container(script)
    if "mail-user" in options or options.get("mail-type", "NONE").upper() != "NONE":
        tell("Hocket sends no mail, so --mail-type and --mail-user do nothing.")
    pool = _pool(options, pools)
    shape = shape_of(options, pool.accelerators_per_server)
    usual_output = "slurm-%A_%a.out" if "array" in options else "slurm-%j.out"
    variables = exported(options.get("export", "ALL"), login_variables())
    fields = {
        **{field: options[name] for name, field in _AS_THEY_ARE.items() if options.get(name)},
        **_resources(options, shape, pool, tell),
        "command": list(command),
        "name": options.get("job-name", Path(command[0]).name),
        "pool": None if pool is pools[0] else pool.name,
        "time_limit_s": time_limit_s(options.get("time", "0")),
        "priority": _priority(options),
        "hold": "hold" in options,
        "restarts": RESTARTS * ("requeue" in options),
        "workdir": str(Path(options.get("chdir", "")).absolute()),
        "output": options.get("output", usual_output),
        "env": variables.assigned | _variables(options, shape, pool),
        "login_env": variables.inherited | {"SLURM_SUBMIT_HOST": socket.gethostname()},
        "pass_env": variables.named,
    }
    if dependency := options.get("dependency"):
        fields["dependency"] = re.sub(r"[0-9_]+", lambda job: job_named(job[0]), dependency)
    batch = {
        "script": script,
        "gpus": shape.gpus or None,
        "append": _appends(options),
        "requeue": "no-requeue" not in options,
        "only_if_lost": "requeue" in options,
        "notice": _notice(options["signal"]) if "signal" in options else None,
    }
    return fields | {"batch": batch}


def _directives(script: str) -> list[tuple[int, str]]:
    """The #SBATCH lines before the first command, with their numbers."""
    found = []
    for line_number, line in enumerate(script.splitlines(), start=1):
        if line.startswith(_DIRECTIVE):
            found.append((line_number, line.removeprefix(_DIRECTIVE)))
        elif line.strip() and not line.lstrip().startswith("#"):
            break
    return found


def _check_for_container(script: str) -> None:
    """Refuses a script that would wait in the queue only to find that a container has no srun."""
    for line_number, line in enumerate(script.splitlines(), start=1):
        if _RUNS_SRUN.search(line.partition("#")[0]):
            raise HocketError(
                f"line {line_number} of the script: there is no srun in a container; leave it out "
                "on one server, or use `hocket submit --image IMAGE --accelerators N -- COMMAND`"
            )


def _overridden(earlier: Options, later: Options) -> Options:
    beaten = {name for rivals in _RIVALS if rivals & later.keys() for name in rivals}
    return {name: value for name, value in earlier.items() if name not in beaten} | later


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


def _resources(options: Options, shape: Shape, pool: Pool, tell: Tell) -> dict[str, Any]:
    nodes, width = len(shape.tasks), pool.accelerators_per_server
    memory = memory_gib(options, "mem")
    if options.get("exclusive"):
        raise HocketError(f"Hocket cannot honour --exclusive={options['exclusive']}")
    is_whole = "exclusive" in options or memory == 0  # which means all of it
    accelerators = nodes * width if nodes > 1 or is_whole else shape.gpus or 1
    if nodes > 1 and shape.gpus < width and not is_whole:
        tell(f"A job of several servers takes whole ones, so it holds {accelerators} accelerators.")
    cores = (number(options, "cpus-per-task") or 0) * shape.tasks[0]
    cores = cores or (number(options, "cpus-per-gpu") or 0) * (shape.gpus or 1)
    memory = (
        memory
        or (memory_gib(options, "mem-per-cpu") or 0) * (cores or shape.tasks[0])
        or (memory_gib(options, "mem-per-gpu") or 0) * (shape.gpus or 1)
    )
    return {
        "accelerators": accelerators,
        "cores": None if "exclusive" in options else cores or None,
        "memory_gib": memory or None,
    }


def _priority(options: Options) -> int:
    nice = 100 if options.get("nice") == "" else number(options, "nice", -(10**9)) or 0
    return max(-MOST_PRIORITY, (number(options, "priority", 0) or 0) - nice)


def _appends(options: Options) -> bool:
    if (mode := options.get("open-mode", "truncate")) not in ("append", "truncate"):
        raise HocketError(f"--open-mode={mode} is neither append nor truncate")
    return mode == "append"


def _notice(text: str) -> dict[str, Any]:
    found = re.fullmatch(r"(B:)?(?:SIG)?(\w+)(?:@([0-9]{1,9}))?", text.upper())
    names = {"1": "HUP", "2": "INT", "10": "USR1", "12": "USR2", "15": "TERM"}
    if not found or (name := names.get(found[2], found[2])) not in names.values():
        known = ", ".join(names.values())
        raise HocketError(f"Hocket cannot honour --signal={text}; it can send {known}")
    return {"signal": f"SIG{name}", "before_s": int(found[3] or 60), "to_script": bool(found[1])}


def _variables(options: Options, shape: Shape, pool: Pool) -> dict[str, str]:
    """Those that are known before the job is placed. Its agent adds the rest."""
    has_tasks = options.keys() & {"ntasks", "ntasks-per-node", "gpus-per-task"}
    cpus_per_task = number(options, "cpus-per-task")
    by_gpu = (number(options, "cpus-per-gpu") or 0) * (shape.gpus or 1)
    cpus = [by_gpu or (cpus_per_task or 1) * tasks for tasks in shape.tasks]
    variables = {
        **umask_variable(),
        "SLURM_JOB_CPUS_PER_NODE": "exclusive" not in options and in_short(cpus),
        "SLURM_SUBMIT_DIR": Path.cwd(),
        "SLURM_JOB_PARTITION": pool.name,
        "SLURM_NTASKS": has_tasks and sum(shape.tasks),
        "SLURM_NPROCS": has_tasks and sum(shape.tasks),
        "SLURM_NTASKS_PER_NODE": options.get("ntasks-per-node"),
        "SLURM_TASKS_PER_NODE": in_short(shape.tasks),
        "SLURM_CPUS_PER_TASK": cpus_per_task,
        "SLURM_CPUS_PER_GPU": options.get("cpus-per-gpu"),
        "SLURM_CPUS_ON_NODE": cpus[0],
        "SLURM_GPUS": options.get("gpus"),
        "SLURM_GPUS_PER_NODE": options.get("gpus-per-node"),
        "SLURM_GPUS_PER_TASK": options.get("gpus-per-task"),
        "SLURM_OPEN_MODE": options.get("open-mode", "")[:1],
    }
    return {name: str(value) for name, value in variables.items() if value}
