"""What a part of a set is told of the others."""

from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from hocket.agent.shim.parts_file import PARTS_VARIABLE
from hocket.gate.job_servers import fits
from hocket.model import hostlist
from hocket.model.batch import OF_A_COMPONENT
from hocket.model.messages import Launch, PlacedPart


def parts_text(parts: Iterable[PlacedPart]) -> str:
    lines = (f"{it.index} {it.peers[0].address} {it.name}".rstrip() for it in parts)
    return "".join(f"{line}\n" for line in lines)


def component_variables(launch: Launch) -> dict[str, str]:
    """For the script of a heterogeneous job, where each part is. See `slurm.components`."""
    if not (part := launch.spec.part):
        return {}
    if part.index or launch.node_rank:
        return {"SLURM_HET_SIZE": str(part.count)}
    variables = dict.fromkeys(["SLURM_HET_SIZE", "HOCKET_HET_SIZE"], str(part.count))
    for each in launch.parts:
        own = _of_a_component(launch, each if each.index else replace(each, peers=launch.peers))
        variables |= {f"{name}{OF_A_COMPONENT}{each.index}": it for name, it in own.items()}
    return {name: value for name, value in variables.items() if fits(name, value)}


def _of_a_component(launch: Launch, part: PlacedPart) -> dict[str, str]:
    hosts = [peer.address for peer in part.peers]
    slurms = {
        "SLURM_JOB_ID": part.job,
        "SLURM_JOB_NAME": part.name,
        "SLURM_JOB_ACCOUNT": launch.spec.tenant,
        "SLURM_JOB_NODELIST": hostlist.compress(hosts),
        "SLURM_JOB_NUM_NODES": str(len(hosts)),
    }
    for_srun = {
        "HOCKET_JOB": part.job,
        "HOCKET_KEY": part.key,
        "HOCKET_ATTEMPT": str(part.attempt),
        "HOCKET_SLOTS": ",".join(map(str, part.slots)),
        "HOCKET_SERVER": str(part.peers[0].server),
        "HOCKET_SERVERS": ",".join(str(peer.server) for peer in part.peers),
        "HOCKET_ADDRESSES": ",".join(hosts),
        "HOCKET_PORTS": ",".join(str(peer.port) for peer in part.peers),
    }
    return slurms | for_srun if part.index else slurms


def part_variables(launch: Launch, file: Path) -> dict[str, str]:
    if not (part := launch.spec.part):
        return {}
    return {
        "HOCKET_SET": part.first(launch.job),
        "HOCKET_PART": str(part.index),
        "HOCKET_PARTS": str(part.count),
        PARTS_VARIABLE: str(file),
    }
