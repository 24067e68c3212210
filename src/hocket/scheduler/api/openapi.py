"""The OpenAPI document, made from the routes and their types."""

import re
from collections import defaultdict
from collections.abc import Collection
from typing import Any

from msgspec import ValidationError, convert, json

from hocket import __version__
from hocket.model import api, routes
from hocket.model.routes import HTTP_STATUS, KEY_HEADER, Route

Schema = dict[str, Any]

_NAMES = {route: name.lower() for name, route in vars(routes).items() if isinstance(route, Route)}
_KEY = {
    "name": KEY_HEADER,
    "in": "header",
    "description": "Tries of a change that share it take effect once.",
    "schema": {"type": "string"},
}


def document(served: Collection[Route[Any, Any]]) -> Schema:
    types = list({api.Problem: None} | {t: None for r in served for t in (r.takes, r.gives)})
    references, schemas = json.schema_components(types, ref_template="#/components/schemas/{name}")
    reference_of = dict(zip(types, references, strict=True))
    paths: dict[str, Schema] = defaultdict(dict)
    for route in served:
        paths[route.path][route.method.lower()] = _operation(route, reference_of, schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "Hocket", "version": __version__, "description": api.__doc__},
        "paths": paths,
        "security": [{"certificate": []}, {"token": []}],
        "components": {
            "schemas": schemas,
            "securitySchemes": {
                "certificate": {"type": "mutualTLS"},
                "token": {"type": "http", "scheme": "bearer"},
            },
        },
    }


def _operation(route: Route[Any, Any], reference_of: dict[type, Schema], schemas: Schema) -> Schema:
    statuses = ", ".join(f"{status} {code}" for code, status in HTTP_STATUS.items())
    operation: Schema = {
        "operationId": _NAMES[route],
        "summary": route.summary + (" (operators only)" if route.operator else ""),
        "parameters": [
            {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
            for name in re.findall(r"{(\w+)}", route.path)
        ],
        "responses": {
            "200": {"description": "Done", "content": _json(reference_of[route.gives])},
            "default": {"description": statuses, "content": _json(reference_of[api.Problem])},
        },
    }
    takes = reference_of[route.takes]
    given = schemas[takes["$ref"].rpartition("/")[2]]
    if route.method == "GET":
        operation["parameters"] += [
            {"name": name, "in": "query", "required": name in given["required"], "schema": schema}
            for name, schema in given["properties"].items()
        ]
    elif given["properties"]:
        operation["requestBody"] = {"required": _needs_a_body(route), "content": _json(takes)}
    if route.gives is api.Done:
        operation["parameters"].append(_KEY)
    return operation


def _needs_a_body(route: Route[Any, Any]) -> bool:
    """It may, even if no one field is required."""
    try:
        convert({}, route.takes)
    except ValidationError:
        return True
    return False


def _json(schema: Schema) -> Schema:
    return {"application/json": {"schema": schema}}
