"""The lists in the API's answers beyond which a client refuses the whole answer.

Run as a module, it prints them. `closed_lists.json` is what release 0.4 printed.
"""

import json

import msgspec

from hocket.client.later_words import opened
from hocket.model.api import Problem
from hocket.scheduler.api.server import HANDLERS


def closed_lists(as_read=lambda kind: kind):
    kinds = {Problem, *(route.gives for route in HANDLERS)}
    _, schemas = msgspec.json.schema_components(set(map(as_read, kinds)))
    found = {}
    for name, schema in schemas.items():
        fields = schema.get("properties", {"": schema})
        if schema.get("additionalProperties") is False:
            found[name] = sorted(fields)
        found |= {f"{name}.{field}": sorted(_words(fields[field])) for field in fields}
    return {name: found[name] for name in sorted(found) if found[name]}


def _words(schema):
    if isinstance(schema, dict):
        return set(map(str, schema.get("enum", ()))).union(*map(_words, schema.values()))
    return set().union(*map(_words, schema)) if isinstance(schema, list) else set()


if __name__ == "__main__":
    print(json.dumps(closed_lists(opened)).replace("], ", "],\n "))
