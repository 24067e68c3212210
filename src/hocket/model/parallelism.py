"""A job's parallelism in Megatron's words, such as `tp=8,pp=4,ep=8,dp=2`, turned into a mesh.

Sizes count accelerators. They are laid out innermost first, in Megatron's order unless `order=`
gives another. The innermost ones fill a server, and what is left over is the mesh between servers.
docs/traffic.md has the whole syntax.
"""

import math
from functools import lru_cache
from typing import NamedTuple, cast, get_args

from hocket.model import patterns, words
from hocket.model.mesh import Collective, Dimension, Mesh, replicas_at


class _Kind(NamedTuple):
    collective: Collective
    weight: float  # how much it usually sends, against the others


_KINDS = {  # innermost first
    "tp": _Kind("ring", 40),
    "cp": _Kind("ring", 8),
    "ep": _Kind("all_to_all", 15),
    "fsdp": _Kind("ring", 12),
    "dp": _Kind("ring", 4),
    "pp": _Kind("chain", 1),
}
_ALIASES = {"shard": "fsdp", "dp_shard": "fsdp", "replicate": "dp", "dp_replicate": "dp"}
_SIZE = patterns.lazy(r"[1-9][0-9]{0,6}")
_SHARE = patterns.lazy(r"0?\.[0-9]+|[01](\.0*)?")


class _Part(NamedTuple):
    name: str
    size: int  # 0: as many as are left
    collective: Collective
    share: float | None = None


@lru_cache(1024)
def parse(text: str) -> tuple[_Part, ...]:
    """The parts of a layout, innermost first. Raises `ValueError`, in words for the user."""
    given: dict[str, str] = {}
    for term in "".join(text.lower().split()).split(","):
        word, equals, value = term.partition("=")
        if not equals:
            raise ValueError(f"mesh: write each part as in tp=8,pp=4, and not as {term!r}")
        if (name := word if word == "order" else _name(word)) in given:
            raise ValueError(f"mesh: {name} is given twice")
        given[name] = value
    order = [_name(word) for word in given.pop("order", "-".join(_KINDS)).split("-")]
    if "dp" not in (*order, *given):
        order.append("dp")
    parts = {name: _part(name, value) for name, value in ({"dp": "auto"} | given).items()}
    if missing := [name for name in parts if name not in order and parts[name].size != 1]:
        raise ValueError(f"mesh: the order leaves out {words.listing(missing)}")
    if len(set(order)) < len(order):
        raise ValueError("mesh: the order names a dimension twice")
    if "dp" not in given and any(parts[name].size == 0 for name in given):
        del parts["dp"]
    if sum(part.size == 0 for part in parts.values()) > 1:
        raise ValueError("mesh: only one size can be auto")
    if sum(part.share or 0 for part in parts.values()) > 1.001:
        raise ValueError("mesh: the shares add up to more than 1")
    return tuple(parts[name] for name in order if name in parts)


@lru_cache(1024)
def between_servers(text: str, accelerators: int, accelerators_per_server: int) -> Mesh:
    """The mesh between servers. Raises `ValueError` if the sizes do not fit the job."""
    crossing = _crossing(text, accelerators, accelerators_per_server)
    left = max(0.0, 1 - sum(part.share or 0 for part in crossing))
    weights = sum(_KINDS[part.name].weight for part in crossing if part.share is None)
    shares = [
        left * _KINDS[part.name].weight / weights if part.share is None else part.share
        for part in crossing
    ]
    return tuple(
        Dimension(part.size, part.collective, share and share / sum(shares))
        for part, share in zip(crossing[::-1], shares[::-1], strict=True)
    )


def check_replicas(text: str, accelerators: int, accelerators_per_server: int) -> None:
    """Raises `ValueError` unless the planner would shrink the same part as the job would."""
    names = [part.name for part in _crossing(text, accelerators, accelerators_per_server)][::-1]
    free = [*(part.name for part in parse(text) if not part.size), "dp", "fsdp"]
    at = replicas_at(between_servers(text, accelerators, accelerators_per_server))
    if at is None or names[at] != next((name for name in free if name in names), None):
        raise ValueError(
            "mesh: for a range of sizes, dp or fsdp must span servers and be the lightest ring, "
            "and no other size may be auto"
        )


def _crossing(text: str, accelerators: int, accelerators_per_server: int) -> list[_Part]:
    """What is left of the parts once the innermost have filled a server."""
    room = min(accelerators, accelerators_per_server)
    crossing = []
    for part in _sized(parse(text), accelerators):
        inside = math.gcd(part.size, room)
        room //= inside
        if part.size > inside:
            crossing.append(part._replace(size=part.size // inside))
    return crossing


def _name(word: str) -> str:
    if (name := _ALIASES.get(word, word)) not in _KINDS:
        raise ValueError(f"mesh: {word!r} is not one of {', '.join(_KINDS)}")
    return name


def _part(name: str, text: str) -> _Part:
    size, *details = text.split(":")
    if size != "auto" and not _SIZE.fullmatch(size):
        raise ValueError(f"mesh: the size of {name} must be a whole number from 1, or auto")
    collective, share = _KINDS[name].collective, None
    for detail in details:
        if _SHARE.fullmatch(detail):
            share = float(detail)
        elif (word := detail.replace("-", "_")) in get_args(Collective):
            collective = cast(Collective, word)
        else:
            collectives = ", ".join(get_args(Collective))
            raise ValueError(
                f"mesh: {detail!r} is neither a share from 0 to 1 nor one of {collectives}"
            )
    return _Part(name, 0 if size == "auto" else int(size), collective, share)


def _sized(parts: tuple[_Part, ...], accelerators: int) -> list[_Part]:
    sizes = {part.name: part.size for part in parts if part.size}
    product, experts = math.prod(sizes.values()), sizes.get("ep", 1)
    if len(sizes) < len(parts) and accelerators % product == 0:
        return [part._replace(size=part.size or accelerators // product) for part in parts]
    if product == accelerators:
        return list(parts)
    if product == accelerators * experts:  # Megatron and torchtitan count ep within dp or fsdp
        for name in "fsdp", "dp":
            if sizes.get(name, 1) % experts == 0:
                sizes[name] //= experts
                return [part._replace(size=sizes.get(part.name, 1)) for part in parts]
    factors = " x ".join(f"{name} {size}" for name, size in sizes.items())
    relation = "does not divide" if len(sizes) < len(parts) else "is not"
    raise ValueError(
        f"mesh: {factors} makes {product:,}, which {relation} the job's "
        f"{words.count(accelerators, 'accelerator')}"
    )
