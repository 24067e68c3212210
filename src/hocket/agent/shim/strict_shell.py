"""Rewrites a shell command so that it fails if any of its parts does, unless it handles that.

`set -e` alone passes over a failure in three places:

    where                 so
    early in a pipe       `pipefail` is set; a writer that only lost its reader is excused
    before `&&`           the list is cut there, unless an `||` follows or the command is a test
    behind `&`, in `>()`  the job reports its start and its code on the standard output

The command's own output goes to the standard error. Text is only inserted, between commands.
"""

import re

_BEGAN, _ENDED = "hocket-began", "hocket-ended"
_SHELL = 'command -v bash >/dev/null && exec bash --posix "$@"; exec /bin/sh "$@"'
_FUNCTIONS = """exec {number}>&1 >&2
_hocket_began() {{ echo {began} >&{number}; }}
_hocket_ended() {{ echo {ended} $? >&{number}; }}
_hocket_excuse() {{ [ $? != 141 ] || exit 0; }}
_hocket_pass_on() {{ kill $! || :; _hocket_ended; exit 143; }}
_hocket_await() {{
    trap _hocket_pass_on TERM; [ -z "$_hocket_killed" ] || _hocket_pass_on
    wait $! && _hocket_ended || {{ set -- $?; echo {ended} $1 >&{number}; exit $1; }}
}}""".replace("{{\n", "{{").replace("\n", "; ")  # on one line, so that errors name the right one
_BEFORE_A_JOB = "_hocket_began; { _hocket_killed=; trap _hocket_killed=so TERM; "

_BLANKS = re.compile(r"(?:[ \t]|\\\n)*(?:#[^\n]*)?")
_NO_WORD = re.compile(
    r"\(\([^;]*?(?:;[^;]*?;[^;]*?)??\)\)|\[\[\s.*?\s\]\]"  # in which `&&` joins no commands
    r"|[<>]\(|<<<|<<-?|[<>]&|&>|>\||&&|\|[|&]|;;&?|;&|[<>;&|()\n]|\Z",
    re.DOTALL,
)
_QUOTED = re.compile(r"\$'(?:\\.|[^'\\])*'|'[^']*'", re.DOTALL)
_PLAIN = re.compile(r"\\.|`(?:\\.|[^`\\])*`|\$\(\((?:[^()]|\([^()]*\))*\)\)|.", re.DOTALL)
_CLOSERS = {"{": "}", "if": "fi", "case": "esac"} | dict.fromkeys(("for", "while", "until"), "done")
_NEXT_CASE = ";;", ";&", ";;&"
_TEST = re.compile(r"(!|\[\[?|test)\s|\(\(")


def strictly(text: str) -> list[str]:
    """The command line that runs it."""
    (reader := _Reader(text)).read_lists("")
    for at, _, insertion in sorted(reader.insertions, reverse=True):
        text = text[:at] + insertion + text[at:]
    number = next((it for it in "9876543" if not re.search(f"{it}[<>]", text)), "9")
    start = _FUNCTIONS.format(number=number, began=_BEGAN, ended=_ENDED)
    options = ["-eu", *("-o", "pipefail") * reader.has_pipe, "-c"]
    return ["/bin/sh", "-c", _SHELL, "sh", *options, f"{start}; {text}", "after-save"]


def jobs_in(reports: bytes) -> tuple[int, list[int]]:
    """From its standard output so far, how many jobs have begun, and the codes of those ended."""
    text = reports.decode(errors="replace")
    return text.count(_BEGAN), list(map(int, re.findall(rf"{_ENDED} ([0-9]{{1,3}})\n", text)))


class _Reader:
    def __init__(self, text: str) -> None:
        self.insertions: list[
            tuple[int, int, str]
        ] = []  # of those at one place, the later is outer
        self.has_pipe = False
        self._text, self._at = text, 0
        self._document_ends: list[str] = []  # of the here-documents that follow this line

    def read_lists(self, closer: str) -> None:
        goes_on = closer != "esac" or self._skip_pattern()
        while goes_on:
            end = self._read_list(closer)
            goes_on = self._skip_pattern() if end in _NEXT_CASE else end not in (closer, "")

    def _read_list(self, closer: str) -> str:
        """Reads pipelines that are joined by `&&` and `||`. Returns what ends them."""
        start, cuts = self._skip_blanks(), list[int]()
        while True:
            is_test = _TEST.match(self._text, self._skip_blanks(and_lines=self._at > start))
            at, end = self._read_pipeline(closer, start)
            if end not in ("&&", "||"):
                break
            cuts = [] if end == "||" else cuts + [at] * (not is_test)
        for cut in cuts:
            self._insert(cut, "; (exit $?) ")
        if end == "&":
            self._insert(start, _BEFORE_A_JOB + "{ " * bool(cuts))
            self._insert(at, "; } " * bool(cuts) + "& _hocket_await; } ")
        return end

    def _read_pipeline(self, closer: str, list_start: int) -> tuple[int, str]:
        start, is_keyword = self._at, True
        while True:
            at, token = self._next_token()
            if token in ("|", "|&"):
                self.has_pipe = True
                self._insert(start, "{ trap _hocket_excuse EXIT; ")
                self._insert(at, "; } ")
                start, is_keyword = self._skip_blanks(and_lines=True), True
            elif token in ("<(", ">("):
                inside = self._at
                self.read_lists(")")
                self._insert(inside, "trap _hocket_ended EXIT; ")
                self._insert(list_start, "_hocket_began; ", is_outermost=True)
            elif token == "(" or (is_keyword and token in _CLOSERS):
                self.read_lists(_CLOSERS.get(token, ")"))
                is_keyword = True
            elif token in ("", "\n", ";", "&", "&&", "||", ")", *_NEXT_CASE) or (
                is_keyword and token in (closer, "then", "elif", "else", "do")
            ):
                return at, token
            elif is_keyword and token in ("!", "time"):
                start = self._skip_blanks()
            elif is_keyword and token == "function":
                self._next_token()
            else:
                is_keyword = False

    def _insert(self, at: int, insertion: str, is_outermost: bool = False) -> None:
        order = len(self._text) * 4 if is_outermost else len(self.insertions)
        self.insertions.append((at, -order, insertion))

    def _skip_pattern(self) -> bool:
        """Of a `case`. False at its end."""
        while (token := self._next_token()[1]) not in (")", "esac", ""):
            pass
        return token == ")"

    def _skip_blanks(self, and_lines: bool = False) -> int:
        self._pass(_BLANKS)
        while and_lines and self._text.startswith("\n", self._at):
            self._next_token()
            self._pass(_BLANKS)
        return self._at

    def _next_token(self) -> tuple[int, str]:
        at = self._skip_blanks()
        if not self._pass(_NO_WORD):
            self._skip_word(" \t\n<>;&|()", is_quoted=False)
        token = self._text[at : self._at]
        if token in ("<<", "<<-"):
            self._document_ends.append(re.sub(r"['\"\\]", "", self._next_token()[1]))
        while token == "\n" and self._document_ends:
            end = re.escape(self._document_ends.pop(0))
            self._pass(re.compile(rf"(?ms).*?(?:^\t*{end}$\n?|\Z)"))
        return at, token

    def _skip_word(self, ends: str, is_quoted: bool) -> None:
        while (rest := self._text[self._at : self._at + 3]) and rest[0] not in ends:
            if rest[0] == '"' or rest.startswith("${"):
                self._at += 1
                self._skip_word('"' if rest[0] == '"' else "}", is_quoted or rest[0] == '"')
                self._at += 1
            elif rest.startswith("$(") and rest != "$((":
                self._at += 2
                self.read_lists(")")
            elif is_quoted or not self._pass(_QUOTED):
                self._pass(_PLAIN)

    def _pass(self, pattern: re.Pattern[str]) -> bool:
        if found := pattern.match(self._text, self._at):
            self._at = found.end()
        return bool(found)
