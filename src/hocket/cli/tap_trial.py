"""`hocket doctor --nccl`: runs the tap's trial as a job on two servers, and records its result."""

import json
from collections.abc import Sequence
from contextlib import suppress

from hocket.cli.output import note
from hocket.client import Client
from hocket.gate.tap_file import GLOO
from hocket.gate.trial.ranks import VERDICT, Verdict
from hocket.model.errors import HocketError
from hocket.model.spec import JobSpec, as_line, to_spec
from hocket.model.tap import TRIAL_VARIABLE
from hocket.model.tap_api import TapTrial

TIME_LIMIT_S = 300.0
_TAIL_BYTES = 8192

# The job's Python may be 3.10, and need not have Hocket. It gets just the trial, from the agent.
_FROM_THE_AGENT = """
import os, runpy, sys
package = os.environ["HOCKET_TAP_PACKAGE"]
for name, folder in ("hocket", package), ("hocket.gate", package + "/gate"):
    sys.modules[name] = type(sys)(name)
    sys.modules[name].__path__ = [folder]
backend = sys.argv.pop(1)
sys.argv[1:] = sys.argv[1:] or [sys.executable, package + "/gate/trial/training.py", backend]
runpy.run_module("hocket.gate.trial.ranks", run_name="__main__")
"""


def trial_job(
    client: Client, library: str, command: Sequence[str], pool: str | None, image: str | None
) -> JobSpec:
    """`library` is gloo, or any NCCL."""
    pools = [it for it in client.pools() if pool in (None, it.name) and it.accelerators_per_server]
    if not pools or pools[0].servers < 2:
        raise HocketError("a trial needs two servers with accelerators; name theirs with --pool")
    backend = GLOO if library == GLOO else "nccl"
    return to_spec(
        {
            "command": ["python3", "-c", _FROM_THE_AGENT, backend, *command],
            "name": f"trial of the tap for {backend}",
            "accelerators": 2 * pools[0].accelerators_per_server,
            "process_per": "accelerator",
            "pool": pools[0].name,
            "image": image,
            # NCCL counts an NVLink domain as one node, and within a node the tap records nothing.
            "env": {TRIAL_VARIABLE: library, "NCCL_MNNVL_ENABLE": "0"},
            "workdir": None if command else "",
            "timing": False,
            "time_limit_s": TIME_LIMIT_S,
        }
    )


def run_trial(client: Client, spec: JobSpec) -> tuple[Verdict, str]:
    """Returns the verdict, and what follows from it. Raises if nothing was shown."""
    if not client.whoami().operator:
        raise HocketError("only an operator can record a trial; run this with those credentials")
    job = client.submit(spec).job
    note(f"The trial is job {job}. Once it has two servers, it takes five minutes at most.")
    try:
        end = client.wait(job)
    except KeyboardInterrupt:
        with suppress(HocketError):
            client.cancel(job)
        raise
    verdict = _verdict_in_log(client, job) if end.state == "succeeded" else None
    if not (verdict and verdict.library):
        why = verdict.faults[0] if verdict else end.reason or "it printed no verdict"
        raise HocketError(f"nothing was recorded, since {why}; see `hocket logs {job}`")
    trial = TapTrial(verdict.library, tuple(map(as_line, verdict.faults)), job)
    return verdict, client.record_tap_trial(trial).message


def _verdict_in_log(client: Client, job: str) -> Verdict | None:
    tail = b"".join(page.data for page in client.read_log(job, offset=-_TAIL_BYTES, rank=0))
    for line in tail.decode(errors="replace").splitlines():
        if line.startswith(VERDICT):
            return Verdict(**json.loads(line.removeprefix(VERDICT)))
    return None
