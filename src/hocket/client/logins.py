"""What a job gets from the process that submits it: the environment and the working folder."""

import hashlib
import os
import re
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from hocket.client.errors import Refused
from hocket.gate.tap_paths import without_taps
from hocket.model import patterns
from hocket.model.batch import DEFAULTS_VARIABLE, EXPORTED_VARIABLE, TORCHRUN_VARIABLE
from hocket.model.errors import complain
from hocket.model.flow_settings import (
    FILED_VARIABLE,
    GIVEN_VARIABLE,
    INTERFACES,
    assigned_in,
    in_file,
    job_factor,
)
from hocket.model.launchers import SEPARATE_VARIABLE, SORTED_VARIABLE
from hocket.model.spec import JobSpec

SITE_VARIABLES = "HOCKET_SITE", "HOCKET_USER"  # with these, a job can submit others
OWN_UMASK_VARIABLE = "HOCKET_UMASK"  # as in the shim, which cannot import this
NOT_TEXT = patterns.lazy("[\ud800-\udfff]")  # as Python holds bytes that are not UTF-8

# And of its steps.
_OF_A_JOB = SEPARATE_VARIABLE, SORTED_VARIABLE, "HOCKET_SAVE_EVERY_S"
_OF_THIS_PROCESS = patterns.lazy(
    r"(HOCKET|SLURMD)_.*|(CUDA|NVIDIA|ROCR|HIP)_VISIBLE_DEVICES|GPU_DEVICE_ORDINAL|HOSTNAME|_"
)
# Slurm's output variables. Any other SLURM_ variable is the user's own.
_OF_AN_ALLOCATION = patterns.lazy(
    r"""SLURM_(
        JOB_(ID|NAME|NODELIST|NUM_NODES|CPUS_PER_NODE|GPUS|ACCOUNT|PARTITION|QOS|RESERVATION)
        |JOB_(DEPENDENCY|USER|UID|GID|START_TIME|END_TIME|SEGMENT_SIZE)|ARRAY_JOB_ID
        |JOB_(GROUP|EXCLUSIVE|OVERSUBSCRIBE)
        |ARRAY_TASK_(ID|COUNT|MIN|MAX|STEP)|STEP_(ID|NODELIST|NUM_NODES|NUM_TASKS|TASKS_PER_NODE|GPUS)
        |(JOB|STEP|PROC|LOCAL|NODE)ID|NODELIST|NNODES|NPROCS|NTASKS|GPUS|GTIDS|TASK_PID
        |(N?TASKS|CPUS|GPUS|MEM|THREADS|TRES)_(PER|ON)_(NODE|TASK|CPU|GPU|CORE|SOCKET)
        |SUBMIT_(DIR|HOST)|RESTART_COUNT|LAUNCH_NODE_IPADDR|CLUSTER_NAME|UMASK|RLIMIT_.*
        |DISTRIBUTION|DIST_PLANESIZE|GPU_BIND|OPEN_MODE|OVERCOMMIT|HOSTFILE|SRUN_COMM_HOST
        |HET_SIZE|.*_HET_GROUP_[0-9]+
    )""",
    re.VERBOSE,
)
_OF_A_RENDEZVOUS = patterns.lazy(
    r"(LOCAL|GROUP|ROLE|NODE|CROSS)_(RANK|WORLD_SIZE)|WORLD_SIZE|(PET_)?MASTER_(ADDR|PORT)"
    r"|PET_(NNODES|NODE_RANK|LOCAL_ADDR|RDZV_(ID|ENDPOINT))|(TORCHELASTIC|OMPI_COMM_WORLD|PMIX?)_.*"
)
# A job may be given these, but those that it was submitted with are its user's.
_ALSO_SETTINGS = patterns.lazy(r"PMIX_MCA_.*|HOCKET_SAVE_EVERY_S")
# These differ between two logins of one person.
_OF_A_LOGIN = patterns.lazy(
    r"(SSH|XDG_SESSION|DBUS|TMUX|VSCODE|ITERM|LC_TERMINAL)(_.*)?|KRB5CCNAME"
    r"|DISPLAY|XAUTHORITY|COLORTERM|COLUMNS|LINES|TERMCAP|STY|WINDOWID|GPG_TTY|MOTD_SHOWN"
    r"|TERM(_PROGRAM(_VERSION)?|_SESSION_ID)?|OLDPWD|SHLVL|PS1|LS_COLORS|INVOCATION_ID"
    r"|JOURNAL_STREAM|SLURM_SUBMIT_HOST|HOCKET_UMASK"
)
_JOBS_COMMANDS = patterns.lazy(r"(/dev/shm|/tmp/\.hocket-\w+/tasks)/\.?hocket-[^/:]*/bin:")
_PATH_FIELDS = "output", "error", "checkpoint"
_PYTHON_S_LOCALES = "C.UTF-8", "C.utf8", "UTF-8"


def from_here(spec: JobSpec) -> JobSpec:
    """The job with the caller's environment and folder, unless it has its own."""
    login = own_login() if spec.login_env is None else spec.login_env
    if not spec.batch and (lacking := set(spec.pass_env) - login.keys()):  # a script has --export
        login = login | {name: it for name, it in login_variables().items() if name in lacking}
    if spec.interactive:  # it gets a terminal of its own, whose size these would override
        login = {name: value for name, value in login.items() if name not in ("COLUMNS", "LINES")}
    paths = {name: _with_home(path) for name in _PATH_FIELDS if (path := getattr(spec, name))}
    spec = replace(spec, **paths, workdir=absolute_workdir(spec.workdir))
    spec = replace(spec, login_env=login, login_digest=_digest(spec, login))
    if filed := sorted(_in_nccl_conf(spec).keys() - {INTERFACES}):
        spec = replace(spec, login_env=login | {FILED_VARIABLE: " ".join(filed)})
    factor = spec.flow_factor or job_factor(spec.whole_env, spec.code, _in_nccl_conf(spec))
    return replace(spec, flow_factor=factor)


def own_login() -> dict[str, str]:
    return login_variables() | {OWN_UMASK_VARIABLE: own_umask()}


def own_umask() -> str:
    """In octal. Without /proc, only changing it shows it, which other threads may see."""
    with suppress(OSError):
        if found := re.search(rb"(?m)^Umask:\s*(\d+)", Path("/proc/self/status").read_bytes()):
            return found[1].decode()
    os.umask(mask := os.umask(0o077))
    return f"{mask:04o}"


def check_ranks(spec: JobSpec) -> None:
    """Refuses a setting, such as LoRA's RANK, that the job would find replaced."""
    for name in () if spec.batch else ("RANK", "NODE_RANK", "GROUP_RANK"):
        if spec.chosen_env.get(name, "0") != "0":
            why = f"Hocket sets {name} for each process"
            raise Refused("impossible", f"{why}; leave it out, or give your setting another name")


def absolute_workdir(workdir: str | None) -> str:
    """None is the caller's folder. An empty one stays so, and asks for a new folder."""
    return "" if workdir == "" else str(Path(_with_home(workdir or "")).absolute())


def _with_home(path: str) -> str:
    """As a shell does, this leaves `~name` alone if there is no such user."""
    return os.path.expanduser(path)  # noqa: PTH111


def _in_nccl_conf(spec: JobSpec) -> dict[str, str]:
    variables = spec.whole_env
    file = variables.get("NCCL_CONF_FILE") or f"{variables.get('HOME', '')}/.nccl.conf"
    return in_file(Path(file))


def own_variables() -> dict[str, str]:
    """The caller's variables, but for those that are true only of its own process or server."""
    flow_settings = assigned_in(os.environ.get(GIVEN_VARIABLE, "")).items()
    given = given_by_hocket() + [name for name, it in flow_settings if os.environ.get(name) == it]
    return {
        name: value
        for name, value in _as_given().items()
        if name in SITE_VARIABLES + _OF_A_JOB
        or not (name in given or _OF_THIS_PROCESS.fullmatch(name))
    }


def login_variables() -> dict[str, str]:
    """What a new job gets: nothing about the caller's own job, if it is in one."""
    variables = without_taps(own_variables())
    is_in_a_job = os.environ.keys() & {"HOCKET_JOB", "SLURM_JOB_ID", "TORCHELASTIC_RUN_ID"}
    if is_in_a_job and "WORLD_SIZE" in os.environ:  # alone, RANK is a setting, as of LoRA
        variables.pop("RANK", None)
    defaults = os.environ.get(DEFAULTS_VARIABLE, "").split()
    variables = {name: it for name, it in variables.items() if f"{name}={it}" not in defaults}
    if "PATH" in variables:
        variables["PATH"] = _JOBS_COMMANDS.sub("", variables["PATH"])
    submitted = os.environ.get(EXPORTED_VARIABLE, "").split(",")
    chosen = set(filter(_ALSO_SETTINGS.fullmatch, submitted))
    for name, value in list(variables.items()):
        is_given = _OF_AN_ALLOCATION.fullmatch(name) or _OF_A_RENDEZVOUS.fullmatch(name)
        if is_in_a_job and (is_given or name in _OF_A_JOB) and name not in chosen:
            del variables[name]
        elif NOT_TEXT.search(name + value):
            complain(f"hocket: the variable {name!a} is not passed on, since it is not UTF-8")
            del variables[name]
    return variables


def given_by_hocket() -> list[str]:
    """Those of torchrun's variables that are true only of the caller's own job or step."""
    return [name for name in os.environ.get(TORCHRUN_VARIABLE, "").split(",") if name]


def _as_given() -> dict[str, str]:
    """The caller's variables. In the locale C, Python has changed one of its own copy."""
    variables = dict(os.environ)
    if variables.get("BASH_ENV", "") == variables.get("HOCKET_PRELUDE"):  # its shim's
        variables["BASH_ENV"] = variables.get("HOCKET_BASH_ENV", "")
    if variables.get("LC_CTYPE") in _PYTHON_S_LOCALES:
        with suppress(OSError):
            given = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
            del variables["LC_CTYPE"]
            pairs = (each.partition("=") for each in given)
            variables |= {name: value for name, _, value in pairs if name == "LC_CTYPE"}
    return variables


def _digest(spec: JobSpec, login: dict[str, str]) -> str:
    """Of the variables in which two jobs of one key may not differ.

    Those are the ones that were asked for by name and, since scripts take their settings from the
    environment, all of a batch job's that do not change from login to login.
    """
    names = set(spec.pass_env)
    if spec.batch:
        of_screen = {"WINDOW"} if "STY" in login else set()
        names |= {name for name in login.keys() - of_screen if not _OF_A_LOGIN.fullmatch(name)}
    settings = ascii([(name, login.get(name)) for name in sorted(names)])
    return hashlib.blake2b(settings.encode(), digest_size=4).hexdigest() if names else ""
