"""The OpenAPI document, made from the routes and their types."""

import re
from collections import defaultdict
from collections.abc import Collection
from typing import Any

from msgspec import json

from hocket import __version__
from hocket.model import api
from hocket.model.routes import HTTP_STATUS, Route

Schema = dict[str, Any]


def document(routes: Collection[Route[Any, Any]]) -> Schema:
    types = list({api.Problem: None} | {t: None for r in routes for t in (r.takes, r.gives)})
    references, schemas = json.schema_components(types, ref_template="#/components/schemas/{name}")
    reference_of = dict(zip(types, references, strict=True))
    paths: dict[str, Schema] = defaultdict(dict)
    for route in routes:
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
    fields = schemas[route.takes.__name__]["properties"]
    if route.method == "GET":
        operation["parameters"] += [
            {"name": name, "in": "query", "schema": schema} for name, schema in fields.items()
        ]
    elif fields:
        operation["requestBody"] = {"content": _json(reference_of[route.takes])}
    return operation


def _json(schema: Schema) -> Schema:
    return {"application/json": {"schema": schema}}
