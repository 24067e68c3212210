"""A job's `--signal` comes again before a limit that was extended."""

from types import SimpleNamespace

from hocket.agent.shim import time_limit

LIMIT_S, LEAD_S = 3600, 1800


def notices_after(extension_s, monkeypatch):
    """The extension comes ten minutes before the limit, long after the first notice."""
    clock = SimpleNamespace(now_s=0, time=lambda: clock.now_s, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(time_limit, "time", clock)
    limit = time_limit.TimeLimit({"limit_version": 1, "time_limit_s": LIMIT_S, "batch": None})

    def notices_until(end_s):
        count = 0
        while clock.now_s < end_s:
            count += limit.take_notice(LEAD_S)
            clock.now_s += 10
        return count

    assert notices_until(LIMIT_S - 600) == 1
    limit.change(2, LIMIT_S + extension_s)
    return notices_until(LIMIT_S + extension_s)


def test_it_comes_again_after_an_extension_beyond_its_lead(monkeypatch):
    assert notices_after(LEAD_S, monkeypatch) == 1


def test_it_comes_again_after_a_short_extension(monkeypatch):
    notices = notices_after(900, monkeypatch)
    assert notices == 1
