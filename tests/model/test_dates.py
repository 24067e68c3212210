import time

import pytest

from hocket.model.dates import parse_date, parse_period
from hocket.model.errors import HocketError


def test_dates_are_local_unless_they_have_a_zone():
    assert parse_date("2026-03-31T14:00Z") == 1_774_965_600
    assert time.localtime(parse_date("2026-03-31"))[:6] == (2026, 3, 31, 0, 0, 0)
    assert time.localtime(parse_date("14:30"))[3:6] == (14, 30, 0)
    assert parse_date("yesterday") < parse_date("Today") <= parse_date("now")
    assert parse_date("now-2weeks") <= time.time() - 14 * 86_400 <= parse_date("now-14d")


@pytest.mark.parametrize("period", [("soon", None), (None, "2026-13-01"), ("today", "yesterday")])
def test_a_bad_period_is_refused(period):
    with pytest.raises(HocketError, match=r"not a date|ends"):
        parse_period(*period)
