"""What an agent adds to a batch job: the command that runs its script, and Slurm's variables.

An interactive job gets the same variables and commands, as it would from `salloc`.
"""

import grp
import os
import re
import shlex
import signal
import sys
from contextlib import suppress
from pathlib import Path

from hocket.agent.executor.environment import default_variables
from hocket.agent.executor.parts import component_variables
from hocket.agent.shim.batch_folder import (
    COMMANDS_FOLDER,
    REFUSALS_FILE,
    REQUEUE_FILE,
    SCRIPT_FILE,
    STEPS_FILE,
    BatchOrders,
    NoticeOrders,
)
from hocket.agent.shim.orders import UnixAccount
from hocket.gate.job_servers import fits
from hocket.model import hostlist
from hocket.model.arrays import parse_array, split_id
from hocket.model.batch import (
    CLUSTER_NAME,
    EXPORTED_VARIABLE,
    NO_KILL_VARIABLE,
    REFUSALS_VARIABLE,
    REQUEUE_VARIABLE,
    STEPS_VARIABLE,
    TORCHRUN_VARIABLE,
    Batch,
    slurm_number,
    through_env,
)
from hocket.model.messages import Launch
from hocket.model.script_cues import READS_HOSTNAME, READS_NODE_LIST
from hocket.site.slurm_commands import (
    LISTED_HOSTNAME,
    LISTED_VARIABLE,
    PYTHON_VARIABLE,
    links_for_jobs,
)

USUAL_INTERPRETER = "/bin/bash"
SHELL_BATCH = Batch(script="", requeue=False)  # stands in for a script, in an interactive job

_FIRST_LINE_LETTERS = 255  # the kernel reads no more

# A login shell's profile may replace the PATH, and only bash reads the prelude after that. Others
# find `_HOOK` in place of their script's #! line. It mends the PATH, and writes that line back.
_LOGIN_LINE = re.compile(r"#!\s*\S{4,}/(da|z|k)?sh\s+(-[a-z]*l[a-z]*|--login)\s*")
_HOOK_VARIABLE = "HKT_"  # so that the hook is no longer than the shortest such line
_HOOK = f'eval "${_HOOK_VARIABLE}"'


def batch_orders(batch: Batch, folder: Path, no_kill: bool = False) -> BatchOrders:
    notice = None
    if asked := batch.notice:
        number = signal.Signals[asked.signal].value
        notice = NoticeOrders(signal=number, before_s=asked.before_s, to_script=asked.to_script)
    listed = {"hostname": str(LISTED_HOSTNAME)} if READS_NODE_LIST.search(batch.script) else {}
    return BatchOrders(
        folder=str(folder),
        script=_with_hook(batch.script),
        commands=links_for_jobs() | listed,
        notice=notice,
        no_kill=no_kill,
        may_requeue=batch.requeue,
    )


def script_command(
    batch: Batch, arguments: tuple[str, ...], folder: Path, rank: str | None = None
) -> list[str]:
    """Reads the #! line as the kernel would, since /dev/shm may not allow programs.

    The shim knows a process by its RANK. The script gets the one that was submitted, or none.
    """
    line = _first_line(batch.script)
    interpreter = line[2:].strip().split(maxsplit=1) if line.startswith("#!") else []
    options = ["-u", "RANK"] if rank is None else [f"RANK={rank}"]
    if _LOGIN_LINE.fullmatch(line):
        options.append(
            f'{_HOOK_VARIABLE}=unset {_HOOK_VARIABLE}; PATH="{folder / COMMANDS_FOLDER}:$PATH"; '
            f"printf %s {shlex.quote(line)} 1<>{folder / SCRIPT_FILE}"
        )
    return through_env(
        options, [*(interpreter or [USUAL_INTERPRETER]), str(folder / SCRIPT_FILE), *arguments]
    )


def _first_line(script: str) -> str:
    return script[:_FIRST_LINE_LETTERS].partition("\n")[0]


def _with_hook(script: str) -> str:
    if not _LOGIN_LINE.fullmatch(line := _first_line(script)):
        return script
    return _HOOK.ljust(len(line.encode())) + script[len(line) :]


def shell_variables(launch: Launch, usual: dict[str, str], folder: Path) -> dict[str, str]:
    """A shell keeps torchrun's variables."""
    return usual | batch_variables(launch, SHELL_BATCH, usual, folder)


def account_variables(account: UnixAccount | None) -> dict[str, str]:
    uid, gid = (account["uid"], account["gid"]) if account else (os.getuid(), os.getgid())
    variables = {"SLURM_JOB_UID": str(uid), "SLURM_JOB_GID": str(gid)}
    with suppress(KeyError):
        variables["SLURM_JOB_GROUP"] = grp.getgrgid(gid).gr_name
    return variables


def torchrun_names(launch: Launch, usual: dict[str, str]) -> dict[str, str]:
    """Names the variables that are true of this job alone, and so of none that it submits."""
    given = usual.keys() | {name for name in default_variables(launch) if name.startswith("PET_")}
    names = (name for name in given if not name.startswith(("HOCKET_", "CUDA_")))
    ranks = ["RANK", "LOCAL_RANK"] if "WORLD_SIZE" in usual else []
    return {TORCHRUN_VARIABLE: ",".join([*ranks, *sorted(names)])}


def batch_variables(
    launch: Launch, batch: Batch, usual: dict[str, str], folder: Path
) -> dict[str, str]:
    """Of the `usual` variables, Hocket's own, and Slurm's that depend on the job's number or place.

    Scripts set torchrun's variables themselves, and submitit refuses to if they are set already.
    """
    devices = usual["CUDA_VISIBLE_DEVICES"].replace(",", " ").split()[: batch.gpus]
    spec, hosts = launch.spec, hostlist.compress(peer.address for peer in launch.peers)
    array, index = split_id(launch.job)
    cores = launch.size.cores_of(spec, len(launch.slots)) or len(os.sched_getaffinity(0))
    nodes = f"(x{len(launch.peers)})" if len(launch.peers) > 1 else ""
    defaults = {
        "TMPDIR": "/tmp",
        "ENVIRONMENT": None if batch is SHELL_BATCH else "BATCH",
        "SLURM_CPUS_ON_NODE": cores,
        "SLURM_JOB_CPUS_PER_NODE": f"{cores}{nodes}",
    }
    variables = {
        **{name: defaults[name] for name in defaults.keys() - spec.whole_env.keys()},
        **{name: value for name, value in usual.items() if name.startswith("HOCKET_")},
        PYTHON_VARIABLE: sys.executable,
        "HOCKET_EARLIER_RUNS": launch.earlier_runs,  # for srun, since scripts unset Slurm's
        STEPS_VARIABLE: folder / STEPS_FILE,
        REFUSALS_VARIABLE: folder / REFUSALS_FILE,
        REQUEUE_VARIABLE: folder / REQUEUE_FILE if batch.requeue else None,
        NO_KILL_VARIABLE: 1 if spec.outlives_servers else None,
        EXPORTED_VARIABLE: ",".join(spec.whole_env),
        "CUDA_VISIBLE_DEVICES": ",".join(devices),
        **dict.fromkeys(["SLURM_JOB_ID", "SLURM_JOBID"], slurm_number(launch.job)),
        **{name: hosts for name in ("SLURM_JOB_NODELIST", "SLURM_NODELIST") if fits(name, hosts)},
        **dict.fromkeys(["SLURM_JOB_NUM_NODES", "SLURM_NNODES"], len(launch.peers)),
        **dict.fromkeys(["SLURM_PROCID", "SLURM_LOCALID", "SLURM_GTIDS"], 0),
        "SLURM_NODEID": launch.node_rank,
        "SLURMD_NODENAME": launch.peers[launch.node_rank].address,
        "SLURM_JOB_NAME": spec.name,
        "SLURM_JOB_USER": launch.user,
        "SLURM_JOB_ACCOUNT": spec.tenant,
        "SLURM_JOB_SEGMENT_SIZE": spec.segment if spec.segment > 1 else None,
        "SLURM_CLUSTER_NAME": CLUSTER_NAME,
        "SLURM_JOB_GPUS": ",".join(map(str, launch.accelerators[: batch.gpus])) or None,
        "SLURM_GPUS_ON_NODE": len(devices) or None,
        "SLURM_RESTART_COUNT": launch.earlier_runs or None,
    }
    if READS_NODE_LIST.search(batch.script) and READS_HOSTNAME.search(batch.script):
        variables |= {"HOSTNAME": variables["SLURMD_NODENAME"], LISTED_VARIABLE: 1}
    variables |= component_variables(launch)
    if index is not None and spec.array:
        indices = parse_array(spec.array).indices
        variables |= {
            "SLURM_ARRAY_JOB_ID": array,
            "SLURM_ARRAY_TASK_ID": index,
            "SLURM_ARRAY_TASK_COUNT": indices.count,
            "SLURM_ARRAY_TASK_MIN": indices.first,
            "SLURM_ARRAY_TASK_MAX": indices.last,
            "SLURM_ARRAY_TASK_STEP": indices.step,
        }
    return {name: str(value) for name, value in variables.items() if value is not None}
