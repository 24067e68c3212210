"""Emulate a training job: compute, wait at the gate, then exchange real bytes over TCP.

It runs as one process a server, or as one an accelerator. Then the first on each server sends.
"""

import argparse
import itertools
import math
import os
import random
import signal
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import get_args

import msgspec

from hocket.gate import Gate
from hocket.gate.channel import open_channel
from hocket.gate.saving import SaveSignal
from hocket.gate.sent_counter import SentCounter
from hocket.lab.emulated import gates
from hocket.lab.emulated.collective import Collective, ExchangeError, Flow, Gang
from hocket.lab.emulated.record import Exited, Looped, Recorder, Started
from hocket.model.flow_settings import FLOWS_VARIABLE
from hocket.model.job import DEFAULT_JITTER, Pattern, Profile
from hocket.model.mesh import Dimension, Mesh, edges, mesh_of, servers_in, with_fewer_replicas

LOOPS_A_LINE = 20


def main() -> None:
    options = _parse_options()
    recorder = Recorder(options.record, _who_am_i())
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    code = 1
    try:
        _train(options, recorder)
        code = 0
    except (ExchangeError, OSError) as error:
        print(f"hocket-emulate: {error}", file=sys.stderr)
    except SystemExit:
        code = 128 + signal.SIGTERM
    finally:
        recorder.write(Exited(time.time() * 1000, code))
    sys.exit(code)


def _parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "hocket-emulate",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--loops", type=int, default=100, help="-1 runs until it is stopped")
    add("--iteration-ms", type=float, default=500.0, help="one loop, when nothing holds it back")
    add("--comm-fraction", type=float, default=0.45, help="the burst's share of that loop")
    add("--gbps", type=float, default=0.1, help="what each server sends during the burst")
    add("--wire-share", type=float, default=1.0, help="of the burst; the rest is the backward pass")
    add("--jitter", type=float, default=DEFAULT_JITTER, help="of compute, as a share of the loop")
    add("--dimensions", type=_mesh, help="its mesh, outermost first: 2:chain:0.1,4:all_to_all:0.9")
    add("--pattern", choices=get_args(Pattern), default="ring", help="short for a simple mesh")
    add("--stages", type=int, default=1, help="the rows of a grid")
    add("--most-servers", type=int, help="of its range, for which the mesh and loops are given")
    flows = _number(FLOWS_VARIABLE, 1)
    add("--flows-per-pair", type=int, default=flows, help="connections from one server to another")
    add("--report-traffic", action="store_true", help="tell the agent, as a framework can")
    add("--gate", choices=get_args(gates.Kind), default="normal", help="a heedless one never waits")
    add("--clock-error-ms", type=float, default=0.0, help="how far the last server's gate is ahead")
    add("--seed", type=int, help="for the jitter and the first loop's phase")
    add("--record", type=Path, metavar="FOLDER", help="write down the start, loops and exit here")
    add("--checkpoint", type=Path, metavar="FILE", help="save here when signalled, and resume")
    add("--save-s", type=float, default=0.0, help="how long writing a checkpoint takes")
    add("--load-s", type=float, default=0.0, help="how long reading one takes")
    options = parser.parse_args()
    if min(options.iteration_ms, options.gbps) <= 0 or not 0 <= options.comm_fraction <= 1:
        parser.error("the loop and the rate must be above 0, and the burst's share from 0 to 1")
    if not 0 < options.wire_share <= 1:
        parser.error("--wire-share must be above 0, and at most 1")
    options.scale = _servers() / max(options.most_servers or 0, _servers())
    options.dimensions = with_fewer_replicas(options.dimensions or (), options.scale)
    options.loops = math.ceil(options.loops / options.scale)
    if options.stages < 1 or _servers() % options.stages:
        parser.error(f"--stages must divide the number of servers, which is {_servers()}")
    if options.dimensions and servers_in(options.dimensions) != _servers():
        parser.error(
            f"the dimensions must multiply to the number of servers, which is {_servers()}"
        )
    if options.flows_per_pair < 1:
        parser.error("--flows-per-pair must be at least 1")
    return options


def _mesh(text: str) -> Mesh:
    fields = Dimension.__struct_fields__
    try:
        parts = [dict(zip(fields, part.split(":"), strict=True)) for part in text.split(",")]
        return msgspec.convert(parts, Mesh, strict=False)
    except ValueError as error:
        raise argparse.ArgumentTypeError(f"each is SIZE:COLLECTIVE:SHARE ({error})") from None


def _flows(options: argparse.Namespace, stride: int) -> list[Flow]:
    """Between the first processes of servers, which are `stride` ranks apart."""
    shares: dict[tuple[int, int], float] = defaultdict(float)
    mesh = options.dimensions or mesh_of(options.pattern, _servers(), options.stages)
    for source, destination, share in edges(mesh):
        shares[source * stride, destination * stride] += share / options.flows_per_pair
    flows = [(*pair, share) for pair, share in shares.items() if share]
    return [flow for flow in flows for _ in range(options.flows_per_pair)]


def _who_am_i() -> Started:
    return Started(
        at_ms=time.time() * 1000,
        job=os.environ.get("HOCKET_JOB", "job"),
        attempt=_number("HOCKET_ATTEMPT", 0),
        rank=_number("RANK", 0),
        pid=os.getpid(),
        server=_number("HOCKET_SERVER", 0),
        servers=_numbers("HOCKET_SERVERS"),
        slots=_numbers("HOCKET_SLOTS"),
    )


def _train(options: argparse.Namespace, recorder: Recorder) -> None:
    profile = Profile(options.iteration_ms, options.comm_fraction, options.gbps, options.jitter)
    gang = _meet(random.getrandbits(32) if options.seed is None else options.seed)
    stride = _number("LOCAL_WORLD_SIZE", 1)
    collective = Collective(gang, _flows(options, stride), profile, options.wire_share)
    if options.report_traffic and collective.sends and (channel := open_channel()):
        SentCounter.current = SentCounter(channel, 0)
    time_to_save = SaveSignal(gang.any) if options.checkpoint else None
    first = _load(options)
    draws = random.Random(gang.seed)
    time.sleep(draws.uniform(0, profile.iteration_ms) / 1000)
    on_last_server = gang.rank // stride == _servers() - 1
    gate = gates.make_gate(
        options.gate, options.clock_error_ms * on_last_server, options.wire_share < 1
    )
    recent, ended_s = [], time.monotonic()
    for number in itertools.count(first) if options.loops < 0 else range(first, options.loops):
        compute_ms = draws.gauss(profile.compute_ms, profile.jitter * profile.iteration_ms)
        time.sleep(max(0, ended_s + compute_ms / 1000 - time.monotonic()))
        with gate.burst(collective.sent_bytes):
            collective.exchange()
            if SentCounter.current:
                SentCounter.current.add((rank // stride, size) for rank, size in collective.sends)
        ended_s = time.monotonic()
        recent.append(_latest_loop(gate))
        recorder.write(recent[-1])
        if len(recent) == LOOPS_A_LINE or number + 1 == options.loops:
            if gang.rank == 0:
                print(_progress(recent), flush=True)
            recent.clear()
        if time_to_save and time_to_save():
            _save(options, gang, number + 1)
            return


def _load(options: argparse.Namespace) -> int:
    """The loops that earlier attempts have done. They are saved as of the full size."""
    if not (options.checkpoint and options.checkpoint.exists()):
        return 0
    time.sleep(options.load_s)
    return round(float(options.checkpoint.read_text()) / float(options.scale))


def _save(options: argparse.Namespace, gang: Gang, loops: int) -> None:
    time.sleep(options.save_s)
    if gang.rank == 0:
        draft = Path(f"{options.checkpoint}.new")
        draft.write_text(f"{loops * options.scale:.15g}")
        draft.replace(options.checkpoint)
        print(f"saved after {loops} loops", flush=True)


def _meet(seed: int) -> Gang:
    master = (os.environ.get("MASTER_ADDR", "127.0.0.1"), _number("MASTER_PORT", 29500))
    return Gang(_number("RANK", 0), _number("WORLD_SIZE", 1), master, seed)


def _latest_loop(gate: Gate) -> Looped:
    loop = gate.last_loop
    assert loop is not None
    times_ms = (loop.began_ms, loop.compute_ms, loop.hold_ms, loop.burst_ms)
    version, period_ms, shift_ms, slip_ms, *_ = gate.timing
    turns = (period_ms * loop.took_turn, shift_ms, slip_ms)
    return Looped(loop.number, *times_ms, version, *turns, planned_period_ms=period_ms)


def _progress(loops: list[Looped]) -> str:
    compute_ms = sum(loop.compute_ms for loop in loops) / len(loops)
    hold_ms = sum(loop.hold_ms for loop in loops) / len(loops)
    burst_ms = sum(loop.burst_ms for loop in loops) / len(loops)
    return (
        f"loop {loops[-1].number + 1}: {compute_ms + hold_ms + burst_ms:.0f} ms "
        f"(compute {compute_ms:.0f}, hold {hold_ms:.0f}, burst {burst_ms:.0f}), "
        f"{'taking turns' if loops[-1].period_ms else 'running free'}"
    )


def _servers() -> int:
    return _number("WORLD_SIZE", 1) // _number("LOCAL_WORLD_SIZE", 1)


def _number(variable: str, default: int) -> int:
    return int(os.environ.get(variable, default))


def _numbers(variable: str) -> tuple[int, ...]:
    return tuple(int(part) for part in os.environ.get(variable, "").split(",") if part)
