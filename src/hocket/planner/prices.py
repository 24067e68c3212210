"""The prices by which idle servers, collisions, fragments and waiting are weighed as one cost."""

from typing import NamedTuple


class Prices(NamedTuple):
    hole: float = 0.15
    hole_scale: float = 0.4
    stranded: float = 0.15
    stranded_power: float = 2.0
    link: float = 0.03
    piece: float = 0.05
    align: float = 0.0
    bar: float = 0.0
    bar_idle: float = 1.0
    bar_age: float = 0.03
    size_power: float = 0.5
    size_bonus: float = 0.0
    patience: float = 2.0
    passing: float = 0.4
    own_weight: float = 1.0
    short_bonus: float = 0.0
