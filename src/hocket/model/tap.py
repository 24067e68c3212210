"""The tap that an attempt gets. `gate.tap_file` describes the tap itself.

A *library* is a version of NCCL, such as 2.28.9, or gloo.
"""

from msgspec import Struct

from hocket.model import words

TRIAL_VARIABLE = "HOCKET_TAP_TRIAL"  # in the `env` of a trial's job: the library to tap


class Tap(Struct, frozen=True, gc=False):
    libraries: tuple[str, ...]  # a process that uses none of these runs untapped
    holds: bool = False

    @property
    def in_words(self) -> str:
        names = words.listing([library_name(each) for each in self.libraries], most=8)
        return f"watched on {names}, and {'may be held for turns' if self.holds else 'never held'}"


def library_name(library: str) -> str:
    return {"gloo": "gloo", "any": "any NCCL"}.get(library, f"NCCL {library}")
