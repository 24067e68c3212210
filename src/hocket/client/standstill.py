"""A cut may hang a collective, which fails much later. Output shows that the work went on."""

from hocket.client.timeouts import STEP_LAST_WORDS_S


class Standstill:
    def __init__(self, now_s: float) -> None:
        self._since_s = self._until_s = self._printed_s = now_s  # the first two are of a silence

    def note_output(self, now_s: float) -> None:
        if not self._are_last_words(now_s):
            self._since_s, self._until_s = self._printed_s, now_s
        self._printed_s = now_s

    def quiet_s(self, now_s: float) -> float:
        """For how long a step that fails now has printed nothing but its last words."""
        return now_s - (self._since_s if self._are_last_words(now_s) else self._printed_s)

    def _are_last_words(self, now_s: float) -> bool:
        return now_s - self._until_s <= min(self._until_s - self._since_s, STEP_LAST_WORDS_S)
