"""The entry point, which gathers every command under `hocket`."""

import typer

app = typer.Typer(no_args_is_help=True, pretty_exceptions_enable=False)


@app.callback()
def hocket() -> None:
    """Place training jobs, and time their bursts so that they take turns on the network."""


def main() -> None:
    app()
