"""The `--tiny` option that every benchmark has, with which the tests check that it still works."""

import argparse


def add_tiny(parser: argparse.ArgumentParser, **settings: object) -> None:
    """`--tiny` sets `tiny`, and stands for these options. Options that follow it override them."""

    class Tiny(argparse.Action):
        def __call__(self, _: object, options: argparse.Namespace, *__: object) -> None:
            vars(options).update(settings, tiny=True)

    meaning = "a short run, to see that it works; its figures mean nothing, and have no targets"
    parser.add_argument("--tiny", action=Tiny, nargs=0, default=False, help=meaning)
