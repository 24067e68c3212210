"""Rewrites a shell command so that it fails if any of its parts does, unless it handles that.

`set -e` alone passes over a failure in four places:

    where                   so
    early in a pipe         `pipefail` is set; a writer that only lost its reader is excused
    before `&&`             the list is cut there, unless an `||` follows or the command is a test
    behind `&`, in `>()`    the job reports its start and its code on the standard output
    in an argument's `$()`  bash's trap on ERR reports it likewise

A job's `$!` is a parent that awaits it. That passes TERM on, and under bash its death too.
The command's own output goes to the standard error. Text is only inserted, between commands.
"""

import re

_MOST_REREAD_LETTERS = 32_768
_OUTERMOST = 1 << 30
_BEGAN, _ENDED = "hocket-began", "hocket-ended"
_SHELL = 'command -v bash >/dev/null && exec bash --posix "$@"; exec /bin/sh "$@"'
_FUNCTIONS = """exec {number}>&1 >&2
_hocket_began() {{ echo {began} >&{number}; }}
_hocket_ended() {{ echo {ended} $? >&{number}; }}
_hocket_excuse() {{ [ $? != 141 ] || exit 0; }}
_hocket_excused() {{ echo {ended} $(($? == 141 ? 0 : $?)) >&{number}; }}
_hocket_erred() {{ set -- $?; [[ $1 == 141 || $- != *e* ]] || echo {began} {ended} $1 >&{number}; }}
_hocket_judge() {{ [ -z "${{BASH_VERSION-}}" ] || {{ set -E; trap _hocket_erred ERR; }}; }}
_hocket_pass_on() {{ kill $_hocket_job || :; _hocket_ended; exit 143; }}
_hocket_follow() {{ read -r _ || {{ kill -9 $_hocket_job || :; _hocket_ended; }}; }}
_hocket_tie() {{
    set +o posix; eval 'exec {{_hocket_life}}> >(_hocket_follow)'; trap "echo >&$_hocket_life" EXIT
}}
_hocket_await() {{
    _hocket_job=$!; [ -z "${{BASH_VERSION-}}" ] || _hocket_tie
    trap _hocket_pass_on TERM; [ -z "$_hocket_killed" ] || _hocket_pass_on
    wait $_hocket_job && _hocket_ended || {{ set -- $?; echo {ended} $1 >&{number}; exit $1; }}
}}""".replace("{{\n", "{{").replace("\n", "; ")  # on one line, so that errors name the right one
_BEFORE_A_JOB = "_hocket_began; { _hocket_killed=; trap _hocket_killed=so TERM; "

_BLANKS = re.compile(r"(?:[ \t]|\\\n)*(?:#[^\n]*)?")
_OPERATOR = re.compile(r"(?![<>]\()(?:<<<|<<-?|[<>]&|&>|>\||&&|\|[|&]|;;&?|;&|[<>;&|()\n]|\Z)")
_END_OF_WORD = re.compile(r"[ \t]|" + _OPERATOR.pattern)
_QUOTED = re.compile(r"\$'(?:\\.|[^'\\])*'|'[^']*'", re.DOTALL)
_PLAIN = re.compile(r"\\.|`(?:\\.|[^`\\])*`|.", re.DOTALL)
_BACKQUOTED = re.compile(r"`(?:\\[^\\`$\"]|[^`\\])*`")  # of which no escape changes the syntax
_PATTERNS, _NEGATION = re.compile(r"[?*+@!]\("), re.compile(r"!(?=\()")
_ELEMENT = re.compile(r"\w+\[(?=[^]\n]*\]\+?=)")
_START_OF_TEST, _END_OF_TEST = re.compile(r"\[\[(?=[\s(])"), re.compile(r"(?<=[\s)])\]\]|\Z")
_CLOSERS = {"{": "}", "if": "fi", "case": "esac", "while": "done", "until": "done"}
_READS_A_FILE = re.compile(r"\s*<")
_NEXT_CASE = ";;", ";&", ";;&"
_PREFIX = re.compile(r"![\s(]|time\s+(?![\s-])")  # with an option, `time` is a program
_TEST = re.compile(r"(!|\[\[?|test)\s|\(\(")


def strictly(text: str) -> list[str]:
    """The command line that runs it."""
    (reader := _Reader(text)).read_lists("")
    pieces, done = list[str](), 0
    for at, _, insertion in sorted(reader.insertions):
        pieces += text[done:at], insertion
        done = at
    text = "".join([*pieces, text[done:]])
    number = next((it for it in "9876543" if not re.search(f"{it}[<>]", text)), "9")
    start = _FUNCTIONS.format(number=number, began=_BEGAN, ended=_ENDED)
    options = ["-eu", *("-o", "pipefail") * reader.has_pipe, "-c"]
    return ["/bin/sh", "-c", _SHELL, "sh", *options, f"{start}; {text}", "after-save"]


def jobs_in(reports: bytes) -> tuple[int, list[int]]:
    """From its standard output so far, how many jobs have begun, and the codes of those ended."""
    text = reports.decode(errors="replace")
    return text.count(_BEGAN), list(map(int, re.findall(rf"{_ENDED} ([0-9]{{1,3}})\n", text)))


def _document(operator: str, word: str) -> re.Pattern[str]:
    """A here-document's lines, with the last. Unless its word is quoted, a backslash joins two."""
    end = re.sub(r"['\"\\]", "", word)
    line = r"(?:\\.|[^\\\n])*" if end == word else r"[^\n]*"
    tabs = r"\t*" * (operator == "<<-")
    return re.compile(rf"(?s)(?:{line}\n)*?{tabs}{re.escape(end)}(?:\n|\Z)|.*")


class _Reader:
    def __init__(self, text: str) -> None:
        self.insertions: list[tuple[int, int, str]] = []  # each with its place and its order
        self.has_pipe = False
        self._text, self._at = text, 0
        self._documents: list[re.Pattern[str]] = []  # the here-documents that follow this line
        self._reread = 0  # letters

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
            at, end, has_pipe = self._read_pipeline(closer)
            if end not in ("&&", "||"):
                break
            cuts = [] if end == "||" else cuts + [at] * (has_pipe or not is_test)
        for cut in cuts:
            self._insert(cut, "; (exit $?) ")
        if end == "&":
            self._insert(start, _BEFORE_A_JOB + "{ " * bool(cuts))
            self._insert(at, "; } " * bool(cuts) + "& _hocket_await; } ")
        return end

    def _read_pipeline(self, closer: str) -> tuple[int, str, bool]:
        """Returns where it ends and with what, and whether a pipe in it must be judged."""
        first = start = self._at
        is_keyword = True
        while True:
            at, token = self._next_token(is_keyword)
            if token in ("|", "|&"):
                self.has_pipe = True
                self._insert(start, " { trap _hocket_excuse EXIT; ")
                self._insert(at, "; } ")
                start, is_keyword = self._skip_blanks(and_lines=True), True
            elif token == "(" or (is_keyword and token in _CLOSERS):
                self.read_lists(_CLOSERS.get(token, ")"))
                is_keyword = True
            elif is_keyword and token in ("for", "select"):
                self._next_token(is_first=True)
                self.read_lists("done")
            elif token in ("", "\n", ";", "&", "&&", "||", ")", *_NEXT_CASE) or (
                is_keyword and token in (closer, "then", "elif", "else", "do")
            ):
                return at, token, start != first and self._text[first] != "!"
            elif is_keyword and _PREFIX.match(self._text, at):
                start = self._skip_blanks()
            elif is_keyword and token == "function":
                self._next_token()
            else:
                is_keyword = is_keyword and token.startswith(("((", "[["))

    def _insert(self, at: int, insertion: str) -> None:
        """Of those at one place, the later is outer."""
        self.insertions.append((at, -len(self.insertions), insertion))

    def _skip_pattern(self) -> bool:
        """Of a `case`. False at its end."""
        last = "\n"
        while (token := self._next_token()[1]) not in (")", ""):
            if token == "esac" and last in ("\n", "in"):
                break
            last = token
        return token == ")"

    def _skip_blanks(self, and_lines: bool = False) -> int:
        self._pass(_BLANKS)
        while and_lines and self._text.startswith("\n", self._at):
            self._next_token()
            self._pass(_BLANKS)
        return self._at

    def _next_token(self, is_first: bool = False) -> tuple[int, str]:
        at = self._skip_blanks()
        if not ((is_first and self._skip_expression()) or self._pass(_OPERATOR)):
            while not _END_OF_WORD.match(self._text, self._at):
                self._skip_unquoted()
        token = self._text[at : self._at]
        if token in ("<<", "<<-"):
            self._documents.append(_document(token, self._next_token()[1]))
        while token == "\n" and self._documents:
            self._pass(self._documents.pop(0))
        return at, token

    def _skip_expression(self) -> bool:
        """One that begins a command, and in which `&&` and `|` join no commands."""
        if self._pass(_START_OF_TEST):
            while not self._pass(_END_OF_TEST):
                self._skip_part()
            return True
        if self._pass(_NEGATION):
            return True
        if self._pass(_ELEMENT):
            self._skip_to("]", "[")
        return self._skip_arithmetic("((")

    def _skip_arithmetic(self, opening: str) -> bool:
        """Unless it turns out to be a subshell in a subshell.

        Each level of those doubles the work, so too many raise `ValueError`.
        """
        at, known = self._at, len(self.insertions)
        if self._take(opening):
            self._skip_to(")", "(")
            if self._take(")"):
                return True
            self._reread += self._at - at
            if self._reread > _MOST_REREAD_LETTERS:
                raise ValueError("it has too many subshells that begin with `((`; write `( (`")
        self._at, self.insertions[known:] = at, []
        return False

    def _skip_unquoted(self) -> None:
        """A part of a word."""
        if self._take("<(") or self._take(">("):
            self._insert(self._at - 2, "$(_hocket_began)")
            inside = self._at
            self.read_lists(")")
            self._insert(inside, "trap _hocket_excused EXIT; (:; ")
            self._insert(self._at, ")")
        elif self._pass(_PATTERNS):
            self._skip_to(")", "(")
        elif self._take("=("):
            while self._next_token()[1] not in (")", ""):
                pass
        else:
            self._skip_part()

    def _skip_to(self, closer: str, opener: str = "", is_quoted: bool = False) -> None:
        while self._at < len(self._text) and not self._take(closer):
            if opener and self._take(opener):
                self._skip_to(closer, opener)
            else:
                self._skip_part(is_quoted)

    def _skip_part(self, is_quoted: bool = False) -> None:
        """A letter, a quotation or an expansion."""
        if self._take('"'):
            self._skip_to('"', is_quoted=True)
        elif self._take("${"):
            self._skip_to("}", is_quoted=is_quoted)
        elif self._take("$["):
            self._skip_to("]", "[")
        elif self._skip_arithmetic("$(("):
            pass
        elif self._take("$("):
            self._judge_substitution()
            self.read_lists(")")
        elif found := _BACKQUOTED.match(self._text, self._at):
            text, self._text, self._at = self._text, self._text[: found.end() - 1], self._at + 1
            self._judge_substitution()
            self.read_lists("")
            self._text, self._at = text, found.end()
        elif is_quoted or not self._pass(_QUOTED):
            self._pass(_PLAIN)

    def _judge_substitution(self) -> None:
        """It is outside all else at that place. `$(<file)` is no command."""
        if not _READS_A_FILE.match(self._text, self._at):
            self.insertions.append((self._at, -_OUTERMOST, "_hocket_judge; "))

    def _take(self, letters: str) -> bool:
        is_there = self._text.startswith(letters, self._at)
        self._at += len(letters) * is_there
        return is_there

    def _pass(self, pattern: re.Pattern[str]) -> bool:
        if found := pattern.match(self._text, self._at):
            self._at = found.end()
        return bool(found)
