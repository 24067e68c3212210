"""Makes a Click command of a function, from its signature and its docstring.

A parameter is an option if it has a default, and else an argument. `Annotated[int, Option(...)]`
or `Argument(...)` says so outright, and gives the help and the bounds. Typer does the same, but
imports Pydantic, which takes longer than all the rest of a command.
"""

import inspect
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from types import NoneType, UnionType
from typing import Annotated, Any, Literal, TypeVar, Union, get_args, get_origin

import click

Function = TypeVar("Function", bound=Callable[..., object])


class Argument:
    def __init__(
        self,
        *names: str,
        help: str = "",
        metavar: str | None = None,
        min: float | None = None,
        max: float | None = None,
        parser: Callable[[str], object] | None = None,
        show_default: bool | str = True,
        envvar: str | None = None,
        panel: str = "Options",
        repeats: Literal["override", "add", "refuse"] = "override",
    ) -> None:
        self.names, self.help, self.metavar, self.panel = names, help, metavar, panel
        self.least, self.most, self.parser = min, max, parser
        self.show_default, self.envvar, self.repeats = show_default, envvar, repeats


class Option(Argument):
    """With no names it is called as its parameter is, and a flag also has its `--no-` form."""


class Command(click.Command):
    def __init__(self, function: Callable[..., object], name: str, **settings: Any) -> None:
        declared = inspect.signature(function).parameters.values()
        self._marks = {each.name: _mark_of(each) for each in declared}
        parameters = [_parameter(each, self._marks[each.name]) for each in declared]

        def call(**given: object) -> object:
            return function(**{name: _as_declared(value) for name, value in given.items()})

        super().__init__(name, settings, call, parameters, inspect.getdoc(function))

    def format_options(self, context: click.Context, formatter: click.HelpFormatter) -> None:
        panels: dict[str, list[tuple[str, str]]] = {"Arguments": []}
        for each in self.get_params(context):
            mark = self._marks.get(each.name or "", Option())
            if isinstance(mark, Option):
                panels.setdefault(mark.panel, []).extend(
                    filter(None, [each.get_help_record(context)])
                )
            elif mark.help:
                panels["Arguments"].append((each.make_metavar(context), mark.help))
        write_panels(formatter, panels)


class Group(click.Group):
    def subcommand(self, name: str = "") -> Callable[[Function], Function]:
        def add(function: Function) -> Function:
            self.add_command(Command(function, name or function.__name__.replace("_", "-")))
            return function

        return add


def write_panels(formatter: click.HelpFormatter, panels: dict[str, list[tuple[str, str]]]) -> None:
    for title, rows in panels.items():
        if rows:
            with formatter.section(title):
                formatter.write_dl(rows)


def _as_declared(value: object) -> object:
    """Click gives a tuple for every list, also for one that was left out."""
    return (list(value) or None) if isinstance(value, tuple) else value


def _mark_of(declared: inspect.Parameter) -> Argument:
    extras = get_args(declared.annotation)[1:]
    plain = Argument() if declared.default is declared.empty else Option()
    return next((each for each in extras if isinstance(each, Argument)), plain)


def _parameter(declared: inspect.Parameter, mark: Argument) -> click.Parameter:
    kind = _bare(declared.annotation)
    if is_list := get_origin(kind) is list:
        kind = _bare(get_args(kind)[0])
    is_required = declared.default is declared.empty
    settings: dict[str, Any] = {"required": is_required, "envvar": mark.envvar}
    if not is_required:
        settings["default"] = declared.default
    if kind is not bool:
        settings |= {"type": _type(kind, mark), "metavar": mark.metavar}
    if not isinstance(mark, Option):
        if mark.metavar:
            settings["metavar"] = _in_usage(mark.metavar, is_required, is_list)
        return click.Argument([declared.name], nargs=-1 if is_list else 1, **settings)
    name = declared.name.replace("_", "-")
    names: Sequence[str] = mark.names or [f"--{name}/--no-{name}" if kind is bool else f"--{name}"]
    settings |= {"is_flag": True} if kind is bool else {"multiple": is_list}
    if mark.repeats != "override":
        settings |= {"multiple": True, "callback": partial(_as_one, mark.repeats == "add")}
    return click.Option([declared.name, *names], mark.show_default, help=mark.help, **settings)


def _as_one(adds: bool, _: object, __: object, values: tuple[str, ...]) -> str | None:
    if len(set(values)) > 1 and not adds:
        raise click.BadParameter("it cannot be given more than once")
    return ",".join(dict.fromkeys(filter(None, values))) if values else None


def _in_usage(metavar: str, is_required: bool, is_list: bool) -> str:
    return (metavar if is_required or "[" in metavar else f"[{metavar}]") + "..." * is_list


def _bare(kind: Any) -> Any:
    """Without annotations, and without None."""
    if get_origin(kind) in (Annotated, Union, UnionType):
        return _bare(next(each for each in get_args(kind) if each is not NoneType))
    return kind


def _type(kind: Any, mark: Argument) -> Any:
    if mark.parser:
        return _Parsed(mark.parser)
    if kind is Path:  # Click's own would look at it, and so wait for ever on a disk that hangs
        return _Parsed(Path)
    if get_origin(kind) is Literal:
        return click.Choice(get_args(kind))
    if (mark.least, mark.most) == (None, None):
        return {str: click.STRING, int: click.INT, float: click.FLOAT}[kind]
    bounded: Any = _Whole if kind is int else _Number
    return bounded(mark.least, mark.most)


class _Parsed(click.ParamType[object]):
    def __init__(self, parser: Callable[[str], object]) -> None:
        self.name, self._parser = parser.__name__, parser

    def convert(self, value: object, *_: object) -> object:
        return self._parser(value) if isinstance(value, str) else value


class _Whole(click.IntRange):
    name = "integer"


class _Number(click.FloatRange):
    name = "number"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if (number := super().convert(value, param, ctx)) != number:  # NaN passes every bound
            self.fail(f"{value!r} is not a valid number.", param, ctx)
        return number
