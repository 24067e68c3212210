"""The training scripts in scripts/."""

import tomllib
from functools import cache
from pathlib import Path


@cache
def read(name):
    return tomllib.loads((Path(__file__).parent / "scripts" / f"{name}.toml").read_text())


def script(file, framework, code="", edits=(), after="", **unused):
    corpus = read(file)
    recipe = corpus["recipes"][framework]
    for old, new in edits:
        assert old in recipe
        recipe = recipe.replace(old, new)
    return corpus.get("start", "") + recipe.replace("HERE", code) + after + corpus.get("end", "")


def cases(file):
    """Each one's framework, name and fields."""
    corpus = read(file)
    for framework in corpus["recipes"]:
        for name, case in (corpus.get("Both", {}) | corpus[framework]).items():
            yield framework, name, {"stops": corpus["stops"], "ranks": [1], **case}
