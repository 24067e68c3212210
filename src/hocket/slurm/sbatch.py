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
from hocket.model.trap_notice import refuse_a_tidying_trap, trap_notice
from hocket.slurm.batch import set_fields, tell_if_no_gpu
from hocket.slurm.commands import SBATCH
from hocket.slurm.options import Options
from hocket.slurm.script import components_of, read_script
from hocket.slurm.selection import JOBS_A_PAGE

_OF_THE_COMMAND = {"wrap", "quiet", "parsable", "wait"}  # in whichever component they are given


def sbatch(arguments: Sequence[str]) -> int:
    every_given, command = _parse(arguments)
    given = {
        name: it for each in every_given for name, it in each.items() if name in _OF_THE_COMMAND
    }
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
    every = components_of(script, every_given)
    options = every[0] | {name: "" for it in every for name in _OF_THE_COMMAND & it.keys()}

    def tell(text: str) -> None:
        if "quiet" not in options:
            print(f"sbatch: {text}", file=sys.stderr)

    with Client.for_site() as client:
        with one_deadline(), naming_the_key():
            pools = client.pools()
            specs = list(map(to_spec, set_fields(script, command, every, pools, tell)))
            refuse_a_tidying_trap(specs[0])
            spec, answer = specs[0], client.submit_set(specs)
        with submitted(job := answer.job):
            tell_if_no_gpu(sum(it.accelerators for it in specs), options, pools, tell)
            if answer.notice:
                tell(answer.notice)
            if "parsable" not in options and (warning := trap_notice(spec)):
                tell(warning)
            if "parsable" in options or "quiet" not in options:
                print(job if "parsable" in options else f"Submitted batch job {job}", flush=True)
            if "wait" in options and (ended := client.wait(job)).state != "succeeded":
                return _highest_code(client, ended) or 1
    return 0


def _parse(arguments: Sequence[str]) -> tuple[list[Options], list[str]]:
    """Each component's options, between which stands a colon, and the words after them."""
    options, rest = SBATCH.parse(arguments)
    every = [options]
    while rest[:1] == [":"]:
        options, rest = SBATCH.parse(rest[1:])
        every.append(options)
    return every, rest


def _highest_code(client: Client, job: JobSummary) -> int:
    failed = JobQuery("failed", array=job.job, limit=JOBS_A_PAGE)
    elements = client.all_jobs(failed, deadline_s=math.inf) if job.array else ()
    return max(each.exit_code or 0 for each in (job, *elements))
