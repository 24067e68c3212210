"""The prices by which idle servers, collisions, fragments and waiting are weighed as one cost."""

from typing import NamedTuple


class Prices(NamedTuple):
    hole: float = 0.922
    hole_scale: float = 0.138
    hole_power: float = 0.218
    stranded: float = 0.155
    link: float = 0.0228
    piece: float = 1.91
    piece_power: float = 0.0705
    align: float = 0.205
    align_power: float = 1.13
    align_zero: float = 0.202
    bar: float = 0.189
    bar_idle: float = 0.643
    bar_age: float = 0.0849
    size_power: float = 5.61
    size_bonus: float = -0.0324
    patience: float = 9.2
    patience_size: float = 1.2
    base_s: float = 120.0
    own_weight: float = 0.985
    short_bonus: float = -0.011
    age_order: float = 3.83
    part: float = 0.258
    cross: float = 0.0
    unfilled: float = 0.143
    blind: float = 0.664
    fair: float = 1.15
    fair_s: float = 920.0
    fair_age: float = 0.396
    social: float = 1.1
    social_scale: float = 0.06
    broken: float = 0.0789
    broken_busy: float = 0.0678
    late: float = 0.0797
    late_others: float = 0.166
    early_others: float = -0.0664
    local: float = 0.242
    timed_weight: float = 1.15
    free_weight: float = 3.85
    exact: float = 0.265
    floor: float = 0.872
    patience_need: float = 0.0
    frag: float = 0.887
    need_power: float = 3.06
    passing: float = 0.246
    small: float = 1.12
    rent: float = 2.07
    bar_flat: float = 0.0
    bulk: float = 35.8
    overdue: float = 0.159
