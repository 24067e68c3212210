"""The prices by which idle servers, collisions, fragments and waiting are weighed as one cost."""

from typing import NamedTuple


class Prices(NamedTuple):
    hole: float = 0.504
    hole_scale: float = 0.0601
    hole_power: float = 0.218
    stranded: float = 0.105
    link: float = 0.015
    piece: float = 0.834
    piece_power: float = 0.226
    align: float = 0.272
    align_power: float = 1.37
    align_zero: float = 0.278
    bar: float = 0.18
    bar_idle: float = 1.08
    bar_age: float = 0.144
    size_power: float = 2.93
    size_bonus: float = -0.0272
    patience: float = 12.5
    patience_size: float = 1.47
    base_s: float = 120.0
    own_weight: float = 0.985
    short_bonus: float = 0.0188
    age_order: float = 3.86
    part: float = 0.169
    cross: float = 0.0165
    unfilled: float = 0.05
    blind: float = 0.9
    fair: float = 1.15
    fair_s: float = 600.0
    fair_age: float = 0.7
    floor: float = 0.3
    patience_need: float = 0.0
    frag: float = 0.909
    need_power: float = 1.92
    passing: float = 0.177
    small: float = 2.1
    rent: float = 1.41
    bar_flat: float = 0.0
    bulk: float = 15.8
    overdue: float = 0.15
