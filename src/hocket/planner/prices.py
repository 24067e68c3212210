"""The prices by which idle servers, collisions, fragments and waiting are weighed as one cost."""

from typing import NamedTuple


class Prices(NamedTuple):
    hole: float = 0.377
    hole_scale: float = 0.128
    hole_power: float = 0.0
    stranded: float = 0.0
    link: float = 0.015
    piece: float = 0.87
    piece_power: float = 0.0
    align: float = 0.25
    align_power: float = 1.0
    align_zero: float = 0.8
    bar: float = 0.22
    bar_idle: float = 0.55
    bar_age: float = 0.06
    size_power: float = 3.0
    size_bonus: float = 0.0
    patience: float = 6.0
    patience_size: float = 1.0
    base_s: float = 120.0
    own_weight: float = 1.0
    short_bonus: float = 0.0
    age_order: float = 0.0
    part: float = 0.0
    cross: float = 0.0
    unfilled: float = 0.0
    blind: float = 0.5
    blind_weight: float = 1.0
    timed_weight: float = 1.0
    frag: float = 1.3
    need_power: float = 1.0
    passing: float = 0.2
    small: float = 1.5
    rent: float = 0.5
    bar_flat: float = 0.0
    bulk: float = 24.0
    overdue: float = 0.2
