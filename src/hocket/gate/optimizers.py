"""The attributes of an optimizer that the framework does not know, with numbers for parameters."""

from typing import Any

import torch

STATE, RATES = "state", "rates of groups"


def is_optimizer(thing: Any) -> bool:
    is_one = issubclass(type(thing), torch.optim.Optimizer)
    return is_one and {STATE, "param_groups"} <= vars(thing).keys()


def attributes_of(optimizer: Any) -> dict[str, Any]:
    places = {id(each): at for at, each in enumerate(_parameters_of(optimizer))}
    return {
        STATE: {places.get(id(key), key): each for key, each in optimizer.state.items()},
        RATES: [
            {name: each for name, each in group.items() if name != "params"}
            for group in optimizer.param_groups
        ],
        "param_groups": [...] * len(places),  # which cannot be saved, so that more are refused
    }


def set_attribute(optimizer: Any, name: str, value: Any) -> None:
    """In their places, since a wrapper may share them."""
    if name == RATES:
        for group, rates in zip(optimizer.param_groups, value, strict=False):
            group.update(rates)
    else:
        places = dict(enumerate(_parameters_of(optimizer)))
        optimizer.state.clear()
        optimizer.state.update({places.get(at, at): each for at, each in value.items()})


def _parameters_of(optimizer: Any) -> list[Any]:
    return [each for group in optimizer.param_groups for each in group["params"]]
