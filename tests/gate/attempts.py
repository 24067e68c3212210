"""Runs a training script as a job: attempt after attempt, with stops at given steps.

A server imports the frameworks once, and forks each rank of each attempt. So no attempt inherits
anything from the last, and none pays for the imports.

A script calls `step()` in each training step, writes under `folder`, and sets `result`.
Its `crash()` ends the attempt, after which there is another.
"""

import atexit
import json
import os
import random
import runpy
import signal
import subprocess
import sys
import traceback
from contextlib import redirect_stdout, suppress
from dataclasses import asdict, dataclass, field
from functools import cache
from importlib import import_module
from multiprocessing.connection import Pipe, wait
from pathlib import Path

from tests.gate.fake_shim import FakeShim
from tests.gate.ports import kept_port
from tests.waiting import eventually

IMPORTS = """hocket.gate.lightning_saving hocket.gate.huggingface_saving torch._dynamo torchmetrics
    datasets peft omegaconf torch.profiler._cupti_monitor torch.utils.serialization
    transformers.models.bert.modeling_bert transformers.models.gpt2.modeling_gpt2"""
VARIABLES = {"OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1", "PYTHONWARNINGS": "ignore"}
VARIABLES |= {"WANDB_MODE": "offline", "WANDB_ERROR_REPORTING": "false"}


@dataclass
class Job:
    results: list = field(default_factory=list)  # the `repr` of each rank's
    steps: int = 0  # without those that a stop has taken back
    attempts: int = 0
    declines: list = field(default_factory=list)  # also of forced ends
    objections: list = field(default_factory=list)  # said in advance, each with its step
    error: str = ""


def run(folder, script, stops_at=(), **options):
    """The options are those of `_run`."""
    server = _server()
    try:
        print(
            json.dumps([str(folder), script, list(stops_at), options]),
            file=server.stdin,
            flush=True,
        )
        return Job(**json.loads(server.stdout.readline()))
    except BaseException:
        os.killpg(server.pid, signal.SIGKILL)
        _server.cache_clear()
        raise


def judge(folder, script, stops, same_result=True, **options):
    """The worst that the lists of stops do to it, and why: exact, declined, fails or wrong."""
    whole = run(folder / "whole", script, ranks=options.get("ranks", 1), crashes=False)
    assert not whole.error, whole.error
    found = []
    for at, stops_at in enumerate(stops):
        job = run(folder / str(at), script, stops_at, **options)
        if job.error:
            found.append((2, "fails", job.error))
        elif job.steps != whole.steps or (same_result and job.results != whole.results):
            found.append((3, "wrong", f"{job} is not {whole}"))
        elif job.declines:
            found.append((1, "declined", " | ".join(dict.fromkeys(job.declines))))
        else:
            found.append((0, "exact", "") if job.attempts > 1 else (3, "never stopped", ""))
    return max(found)[1:]


@cache
def _server():
    server = subprocess.Popen(
        [sys.executable, "-c", "from tests.gate.attempts import _serve; _serve()"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        cwd=Path(__file__).parents[2],
        env=os.environ | VARIABLES,
        text=True,
        start_new_session=True,
    )
    atexit.register(server.communicate)
    return server


def _serve():
    import gc

    for name in IMPORTS.split():
        with suppress(ImportError), redirect_stdout(sys.stderr):
            import_module(name)
    gc.freeze()
    for line in sys.stdin:
        folder, script, stops_at, options = json.loads(line)
        print(json.dumps(asdict(_run(Path(folder), script, stops_at, **options))), flush=True)


def _run(  # noqa: C901
    folder,
    script,
    stops_at,
    ranks=1,
    force=False,
    calls_off=False,
    crashes=True,
    advised=False,
    most_attempts=None,
    job_id="1",
    attempts_before=0,
):
    """An `advised` job saves at every step, and crashes where another would be stopped."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "train.py").write_text(script)
    job, due = Job(), set(stops_at)
    while len(job.results) < ranks and not job.error and job.attempts != most_attempts:
        job.attempts += 1
        with FakeShim() as shim, kept_port() as port:
            variables = {
                "HOCKET_STOPS": shim.path,
                "HOCKET_JOB": job_id,
                "HOCKET_ATTEMPT": attempts_before + job.attempts,
                "CRASHES": crashes,
                "HOCKET_SAVE_EVERY_S": 1e-9 * advised,
            }
            if ranks > 1:
                variables |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": port}
                variables |= {"WORLD_SIZE": ranks, "LOCAL_WORLD_SIZE": ranks, "GROUP_RANK": 0}
                variables |= {"TORCHELASTIC_RUN_ID": "job"}
            pids = dict(_fork(folder, variables, rank) for rank in range(ranks))
            pipes, results, extra_steps, is_over = list(pids), {}, 0, False
            while pipes and not is_over:
                for pipe in wait(pipes, 0.01):
                    try:
                        kind, rank, value = pipe.recv()
                    except EOFError:
                        job.error, is_over = "it died", True
                        break
                    if kind == "step" and not rank:
                        extra_steps, job.steps = extra_steps + value, job.steps + (not value)
                        if job.steps in due and advised:
                            due.remove(job.steps)
                            is_over = True
                            break
                        if job.steps in due:
                            due.remove(job.steps), shim.ask(force)
                    elif kind == "decline":
                        job.declines.append(value)
                        if not force:  # it trains on, so no step is taken back
                            job.steps, extra_steps = job.steps + extra_steps, 0
                    elif kind == "objection":
                        job.objections.append([job.steps, value])
                    elif kind == "result":
                        results[rank] = value
                        pipes.remove(pipe)
                        continue
                    elif kind == "error":
                        job.error, is_over = value, True
                        break
                    pipe.send(None)
                states = [it["state"] for it in shim.said]
                if states == ["parked"] * ranks and calls_off:
                    job.steps, extra_steps = job.steps + extra_steps, 0
                    shim.call_off()
                    eventually(lambda: all(it["state"] != "parked" for it in shim.said))
                elif states == ["parked"] * ranks or (force and states == ["failed"] * ranks):
                    is_over = True
            for pipe, pid in pids.items():
                os.killpg(pid, signal.SIGKILL), os.waitpid(pid, 0), pipe.close()
            job.results = [results[rank] for rank in sorted(results)]
    return job


def _fork(folder, variables, rank):
    ours, theirs = Pipe()
    if pid := os.fork():
        os.setpgid(pid, pid)
        return ours, pid
    try:
        ours.close()
        if "WORLD_SIZE" in variables:
            variables |= {"RANK": rank, "LOCAL_RANK": rank}
        os.environ.update({name: str(it) for name, it in variables.items()})
        _train(folder, lambda kind, value: (theirs.send((kind, rank, value)), theirs.recv()))
    finally:
        os._exit(0)


def _train(folder, tell):
    import ctypes

    import numpy
    import torch

    from hocket.gate.checks.stopper import Stopper
    from hocket.gate.stops import Stops

    ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
    log = os.open(folder / "output", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.dup2(log, 1), os.dup2(log, 2), os.chdir(folder)
    (
        random.seed(),
        numpy.random.set_bit_generator(numpy.random.MT19937()),
        torch.default_generator.seed(),
    )
    stoppers = []

    def also(kind, name, action):
        usual = getattr(kind, name)
        setattr(kind, name, lambda *given: (action(*given), usual(*given))[1])

    also(Stopper, "__init__", lambda it, *unused: stoppers.append(it))
    also(Stops, "park", lambda it, failure: failure and tell("decline", failure))
    also(Stops, "set_objection", lambda it, text: tell("objection", text))
    given = {
        "step": lambda: tell("step", any(it._is_saved for it in stoppers)) and None,
        "crash": lambda: os.environ["CRASHES"] == "True" and tell("error", ""),
        "folder": folder,
        "harmless": ["step", "crash"],
        "keep": [],
    }
    try:
        tell("result", repr(runpy.run_path("train.py", given, "__main__")["result"]))
    except BaseException as error:
        traceback.print_exc()
        tell("error", repr(error))
