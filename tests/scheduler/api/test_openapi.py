"""The OpenAPI description is valid, and true to what the replicas take and give."""

import json
import re
from typing import Any

import pytest
from openapi_schema_validator import OAS31Validator
from openapi_spec_validator import validate

from hocket.model.spec import JobSpec
from hocket.scheduler.api.server import HANDLERS
from hocket.site.identity import Identity
from tests.scheduler.served import Served, request

ADMIN = Identity("operator", "admin")


@pytest.fixture
def document(served: Served) -> Any:
    return json.loads(request(served.http(ADMIN), "GET", "/openapi.json")[1])


def test_it_is_valid_and_every_operation_has_an_id_of_its_own(document: Any) -> None:
    validate(document)
    ids = {each["operationId"] for path in document["paths"].values() for each in path.values()}
    assert len(ids) == len(HANDLERS) and {"submit", "set_quota"} < ids


def test_input_is_marked_as_required_just_where_a_replica_demands_it(
    served: Served, document: Any
) -> None:
    admin = served.http(ADMIN)
    for route in HANDLERS:
        operation = document["paths"][route.path][route.method.lower()]
        query = (each for each in operation["parameters"] if each["in"] == "query")
        marked = any(each.get("required") for each in (operation.get("requestBody", {}), *query))
        status, _ = request(admin, route.method, route.path.replace("{", "").replace("}", ""))
        assert marked == (status == 400), route


def test_answers_are_as_described(served: Served, document: Any) -> None:
    served.agent(0)
    job, admin = served.client().submit(JobSpec(("train",))).job, served.http(ADMIN)
    for route in (route for route in HANDLERS if route.method == "GET"):
        status, body = request(admin, "GET", re.sub(r"{\w+}", job, route.path))
        responses = document["paths"][route.path]["get"]["responses"]
        schema = responses.get(str(status), responses["default"])["content"]["application/json"]
        OAS31Validator(document | schema["schema"]).validate(json.loads(body))


def test_a_wrong_method_is_told_the_right_ones(served: Served, document: Any) -> None:
    admin = served.http(ADMIN)
    for path, operations in document["paths"].items():
        admin.request("PATCH", path.replace("{", "").replace("}", ""))
        response = admin.getresponse()
        assert (response.status, json.load(response)["code"]) == (405, "wrong_method")
        assert set(response.headers["Allow"].lower().split(", ")) == set(operations)
