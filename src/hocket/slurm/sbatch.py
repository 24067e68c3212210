"""`sbatch`: submits a batch script, and answers in Slurm's words."""

import sys
from collections.abc import Sequence
from pathlib import Path

from hocket.client import Client
from hocket.client.errors import OutcomeUnknown, submitted
from hocket.model.batch import MOST_SCRIPT_LETTERS
from hocket.model.spec import to_spec
from hocket.slurm.batch import SBATCH, job_fields, options_of, read_script


def sbatch(arguments: Sequence[str]) -> int:
    given, command = SBATCH.parse(arguments)
    if "wrap" in given:
        script, command = f"#!/bin/sh\n{given['wrap']}\n", ["wrap"]
    elif command:
        script = read_script(Path(command[0]))
    else:
        script, command = sys.stdin.read(MOST_SCRIPT_LETTERS + 1), ["sbatch"]
    options = options_of(script, given)

    def tell(text: str) -> None:
        if "quiet" not in options:
            print(f"sbatch: {text}", file=sys.stderr)

    with Client.for_site() as client:
        spec = to_spec(job_fields(script, command, options, client.cluster().pools, tell))
        try:
            job = client.submit(spec).job
        except OutcomeUnknown as error:
            advice = f"if it makes a job, `hocket jobs --all --key {error.key}` shows that"
            raise OutcomeUnknown(f"{error}; {advice}") from None
        with submitted(job):
            print(job if "parsable" in options else f"Submitted batch job {job}", flush=True)
            if "wait" in options and (ended := client.wait(job)).state != "succeeded":
                return ended.exit_code or 1
    return 0
