"""The replica that is asked chooses a count's servers, and chooses again if it is overtaken."""

from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.scheduler.core.calendar import changes


def test_a_choice_that_was_overtaken_is_made_again_within_the_request(served, monkeypatch):
    choices, with_choice = [], changes.with_choice

    def overtaken_once(state, command):
        choices.append((yield from with_choice(state, command)))
        return replace(choices[-1], chosen=choices[0].chosen) if len(choices) == 2 else choices[-1]

    monkeypatch.setattr(changes, "with_choice", overtaken_once)
    client = served.client()
    for name in "first", "second":
        client.reserve(NewReservation(name, duration_s=600.0, count=1, users=("alice",)))
    assert len(choices) == 3 and all(it.chosen for it in choices)
    assert len({it.servers for it in client.calendar()}) == 2
