"""Recipes: which of a user's jobs are alike, and what the planner has learned about each kind.

A recipe is a digest of a job's command, variables and folder, without the parts that do not change
what it sends or how long it runs. Those are the values of settings such as a seed or a run's name,
and all fractions: a model's shape is given in whole numbers, and its learning rate is not. A job's
size is left out too. A user who knows better names the recipe.

Recipes are kept by user, so nobody's jobs can change what is remembered of another's.
"""

import hashlib
import re
from typing import TypeVar

from hocket.model.planning import RecipeLearned
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.state import State

RECIPES = 10_000
RECIPES_OF_A_USER = 500
LONGEST_TEXT = 2_000  # the rest is ignored, since a replica does this on its only thread

Known = TypeVar("Known")

_LABELS = "seed|lr|id|name|tag|dir|out|output|log|logdir|port|resume|fold|trial"
_SIZES = "nnodes|nodes|per.node|gpus|devices"
_LABEL = re.compile(rf"[-_.\s](?:{_LABELS}|{_SIZES})[= ](?!-)[^\s,;]+")  # --seed 1, run.seed=1
_MODEL = re.compile(r"(model|arch|config|data|dataset)[-_.](?:name|id|dir)")  # not mere labels
_FRACTION = re.compile(r"(?<=[=\s,\[])-?(?:\d*\.\d+(?:e-?\d+)?|\d+e-\d+)(?=$|[\s,;\]])")
_COMMENT = re.compile(r"^#.*", re.MULTILINE)
_DIGITS = re.compile(r"\d+")


def recipe_of(spec: JobSpec) -> str:
    if spec.recipe:
        return spec.recipe
    if spec.batch:  # its variables are a whole login's, and its work is at the end of its script
        details = [_COMMENT.sub("", spec.batch.script[-4 * LONGEST_TEXT :])[-LONGEST_TEXT // 2 :]]
    else:
        details = [f"--{name}={value}" for name, value in sorted(spec.env.items())]
    text = " ".join([*spec.command, *details])[:LONGEST_TEXT].lower()
    text = _FRACTION.sub("", _LABEL.sub("", _MODEL.sub(r"\1", text)))
    folder = _DIGITS.sub("", (spec.workdir or "")[:LONGEST_TEXT])
    return hashlib.blake2b(f"{folder}\0{text}".encode(), digest_size=6).hexdigest()


def remember(state: State, learned: RecipeLearned) -> None:
    put(state.ledger.recipes, learned.user, learned.recipe, learned.stats)
    state.changes.recipes.append(learned)


def put(by_user: dict[str, dict[str, Known]], user: str, recipe: str, known: Known) -> None:
    """Stores a value for a recipe.

    When there is no room, the user with the most recipes loses the one longest unused.
    """
    own = by_user.setdefault(user, {})
    is_new = own.pop(recipe, None) is None
    own[recipe] = known
    if is_new and len(own) > RECIPES_OF_A_USER:
        drop(by_user, user, next(iter(own)))
    elif is_new and sum(map(len, by_user.values())) > RECIPES:
        most = max(by_user, key=lambda user: len(by_user[user]))
        drop(by_user, most, next(iter(by_user[most])))


def drop(by_user: dict[str, dict[str, Known]], user: str, recipe: str) -> None:
    del by_user[user][recipe]
    if not by_user[user]:
        del by_user[user]


def remembered(state: State) -> list[RecipeLearned]:
    return [
        RecipeLearned(user, recipe, stats)
        for user, recipes in state.ledger.recipes.items()
        for recipe, stats in recipes.items()
    ]
