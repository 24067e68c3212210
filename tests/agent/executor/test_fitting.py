"""Whatever a shim records or reports, its agent reads it, and a replica takes what is passed on."""

import json
import math
import os
from contextlib import closing

import msgspec
import pytest
from msgspec import inspect

from hocket.agent.core.status_size import fitted
from hocket.agent.executor.fitting import fit_fields
from hocket.agent.executor.shims import ShimHandle, Submission, parse_record
from hocket.agent.shim.outcome import SO_FAR, ExitRecord
from hocket.agent.shim.stop_orders import Report
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import FrameReader, frame
from hocket.model.messages import (
    FROM_AGENT,
    MAX_FROM_AGENT_BYTES,
    MAX_TASKS,
    Exit,
    Status,
    TaskStatus,
)

FAILURE = {"cause": "exited", "code": 3, "detail": ""}
KINDS = {it.name: it.type for it in inspect.type_info(Exit).fields}
LONGEST_VARIABLE = 131_072


def extremes(kind):
    """Values of the right type, at its bounds and far beyond."""
    match kind:
        case inspect.UnionType(types):
            return [value for each in types for value in extremes(each)]
        case inspect.StrType():
            letters = "x", "\U0001f600", "\udc80", "\0", "\n"
            return [it * count for it in letters for count in (kind.max_length, LONGEST_VARIABLE)]
        case inspect.FloatType():
            return [kind.le, -1.0, 1e300, math.inf, math.nan]
        case inspect.IntType():
            return [kind.le]
        case inspect.VarTupleType(item):
            return [[value] * 1000 for value in extremes(item)]
        case inspect.TupleType(items):
            return [[extremes(it)[at % len(extremes(it))] for it in items] for at in range(5)]
        case inspect.StructType(_, fields):
            return extremes(inspect.TupleType(tuple(it.type for it in fields)))
        case inspect.LiteralType(values):
            return list(values)
        case inspect.BoolType():
            return [True]
        case inspect.NoneType():
            return [None]
    raise AssertionError(kind)


def record_of(outcome):
    return b'{"job": "1"}\n' + json.dumps(outcome).encode() + b"\n"


def as_a_replica_gets(*tasks):
    sent = frame(fitted(Status("boot.0", "", "here", 1, tasks)), AGENT_PROTOCOL)
    [status] = FrameReader(FROM_AGENT, MAX_FROM_AGENT_BYTES).feed(sent)
    return status.tasks


def test_a_shim_records_nothing_that_an_exit_lacks():
    assert ExitRecord.__annotations__.keys() <= KINDS.keys()


@pytest.mark.parametrize("field", sorted(KINDS.keys() - {"cause", "code"}))
def test_no_value_of_a_field_costs_the_exit(field):
    for value in extremes(KINDS[field]):
        outcome = FAILURE | {field: value}
        end = parse_record(record_of(outcome))[1]
        assert (end.cause, end.code) == ("exited", 3)
        assert parse_record(record_of({SO_FAR: outcome}), so_far=True)[1] == end
        assert as_a_replica_gets(TaskStatus("1", 1, end))[0].exit == end


def test_a_full_server_reports_the_longest_of_all_fields_at_once():
    longest = {
        name: max(extremes(kind), key=lambda it: len(json.dumps(it)))
        for name, kind in KINDS.items()
    }
    end = parse_record(record_of(longest | {"cause": "exited", "code": 3}))[1]
    heard = as_a_replica_gets(*(TaskStatus(str(job), 1, end) for job in range(MAX_TASKS)))
    assert [it.exit.code for it in heard] == [3] * MAX_TASKS


def test_the_last_output_keeps_its_lines():
    assert parse_record(record_of(FAILURE | {"output": "a\nb"}))[1].output == "a\nb"


@pytest.mark.parametrize("damage", [{"cut_short": "new"}, {"save": 1}, {"cause": None}])
def test_a_fact_that_makes_no_sense_is_not_taken_for_a_success(damage):
    end = parse_record(record_of({"cause": "exited", "code": 0} | damage))[1]
    assert end.cause == "lost"
    assert next(iter(damage)) in end.detail


def test_a_live_shim_s_damaged_line_is_no_exit(tmp_path):
    (file := tmp_path / "record").write_bytes(b'{"job": "1"}\n{"cause\n')
    with closing(file.open()) as record:
        shim = ShimHandle(1, os.getpid(), -1, record.fileno(), -1, -1, -1, Submission("", ""))
        assert shim.read_record() == ({"job": "1"}, None)


def test_no_value_in_a_report_spoils_a_status():
    kinds = {it.name: it.type for it in inspect.type_info(TaskStatus).fields}
    for field in kinds.keys() & Report._fields:
        for value in extremes(kinds[field]):
            task = TaskStatus("1", 1, **fit_fields({field: value}, TaskStatus))
            assert msgspec.structs.asdict(as_a_replica_gets(task)[0])[field] == getattr(task, field)
