"""The variables that a job's processes get: torchrun's, and Hocket's own."""

from hocket.model.messages import Launch


def job_variables(launch: Launch) -> dict[str, str]:
    """Those that every process on this server shares."""
    master = launch.peers[0]
    slots = ",".join(map(str, launch.slots))
    variables = {
        "MASTER_ADDR": master.address,
        "MASTER_PORT": master.port,
        "GROUP_RANK": launch.rank,
        "NODE_RANK": launch.rank,
        "GROUP_WORLD_SIZE": len(launch.peers),
        "LOCAL_WORLD_SIZE": _processes(launch),
        "WORLD_SIZE": _processes(launch) * len(launch.peers),
        "CUDA_VISIBLE_DEVICES": slots,
        "HOCKET_JOB": launch.job,
        "HOCKET_KEY": launch.key,
        "HOCKET_ATTEMPT": launch.attempt,
        "HOCKET_SLOTS": slots,
        "HOCKET_SERVER": launch.peers[launch.rank].server,
        "HOCKET_SERVERS": ",".join(str(peer.server) for peer in launch.peers),
        "HOCKET_ADDRESSES": ",".join(peer.address for peer in launch.peers),
        "HOCKET_PORTS": ",".join(str(peer.port) for peer in launch.peers),
    }
    if launch.spec.process_per == "server":
        variables |= {  # torchrun takes its options from these
            "PET_NNODES": len(launch.peers),
            "PET_NODE_RANK": launch.rank,
            "PET_NPROC_PER_NODE": len(launch.slots),
            "PET_MASTER_ADDR": master.address,
            "PET_MASTER_PORT": master.port,
        }
    return {name: str(value) for name, value in variables.items()}


def default_variables(launch: Launch) -> dict[str, str]:
    """Those that the submitter may replace."""
    threads = {"OMP_NUM_THREADS": "1"} if _processes(launch) > 1 else {}
    return {"PYTHONUNBUFFERED": "1", **threads}


def process_variables(launch: Launch) -> list[dict[str, str]]:
    first = launch.rank * _processes(launch)
    return [
        {"RANK": str(first + local), "LOCAL_RANK": str(local)}
        for local in range(_processes(launch))
    ]


def _processes(launch: Launch) -> int:
    return len(launch.slots) if launch.spec.process_per == "accelerator" else 1
