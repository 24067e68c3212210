"""The one kind of error that is shown to people as a sentence, without a traceback."""


class HocketError(Exception):
    """Something that a user or an operator can fix. The message says what, in one line."""

    exit_code = 1
