"""`sbatch`: submits a batch script, and answers in Slurm's words."""

import math
import sys
from collections.abc import Sequence
from pathlib import Path

from hocket.client import Client
from hocket.client.caller import one_deadline
from hocket.client.errors import naming_the_key, submitted
from hocket.model.api import JobQuery, JobSummary
from hocket.model.errors import HocketError
from hocket.model.spec import to_spec
from hocket.model.trap_notice import trap_notice
from hocket.slurm.batch import job_fields, tell_if_no_gpu
from hocket.slurm.commands import SBATCH, check_one_component
from hocket.slurm.script import options_of, read_script
from hocket.slurm.selection import JOBS_A_PAGE


def sbatch(arguments: Sequence[str]) -> int:
    given, command = SBATCH.parse(arguments)
    check_one_component(command[:1])
    if "wrap" in given:
        if command:
            raise HocketError(
                f"with --wrap there can be no script or argument, such as {command[0]!r}"
            )
        script, command = f"#!/bin/sh\n{given['wrap']}\n", ["wrap"]
    elif command:
        script = read_script(Path(command[0]))
    else:
        script, command = read_script(0), ["sbatch"]
    options = options_of(script, given)

    def tell(text: str) -> None:
        if "quiet" not in options:
            print(f"sbatch: {text}", file=sys.stderr)

    with Client.for_site() as client:
        with one_deadline(), naming_the_key():
            pools = client.pools()
            spec = to_spec(job_fields(script, command, options, pools, tell))
            answer = client.submit(spec)
        with submitted(job := answer.job):
            tell_if_no_gpu(spec.accelerators, options, pools, tell)
            if answer.notice:
                tell(answer.notice)
            if "parsable" not in options and (warning := trap_notice(spec)):
                tell(warning)
            if "parsable" in options or "quiet" not in options:
                print(job if "parsable" in options else f"Submitted batch job {job}", flush=True)
            if "wait" in options and (ended := client.wait(job)).state != "succeeded":
                return _highest_code(client, ended) or 1
    return 0


def _highest_code(client: Client, job: JobSummary) -> int:
    failed = JobQuery("failed", array=job.job, limit=JOBS_A_PAGE)
    elements = client.all_jobs(failed, deadline_s=math.inf) if job.array else ()
    return max(each.exit_code or 0 for each in (job, *elements))
