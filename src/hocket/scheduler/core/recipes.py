"""Recipes: which of a user's jobs are alike, and what the planner has learned about each kind.

A recipe is a digest of a job's command, variables and folder, without the parts that do not change
what it sends or how long it runs. Those are the values of settings such as a seed or a run's name,
and all fractions: a model's shape is given in whole numbers, and its learning rate is not. A job's
size is left out too. A user who knows better names the recipe.

Recipes are kept by user, so nobody's jobs can change what is remembered of another's.
"""

import hashlib
import re

from hocket.model.planning import RecipeLearned
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import State

RECIPES = 10_000
RECIPES_OF_A_USER = 500
LONGEST_TEXT = 2_000  # what follows is not looked at, since every replica does this in line

_LABELS = "seed|lr|id|name|tag|dir|out|output|log|logdir|port|resume|fold|trial"
_SIZES = "nnodes|nodes|per.node|gpus|devices"
_LABEL = re.compile(rf"[-_.\s](?:{_LABELS}|{_SIZES})[= ](?!-)[^\s,;]+")  # --seed 1, run.seed=1
_MODEL = re.compile(r"(model|arch|config|data|dataset)[-_.](?:name|id|dir)")  # not mere labels
_FRACTION = re.compile(r"(?<=[=\s,\[])-?(?:\d*\.\d+(?:e-?\d+)?|\d+e-\d+)(?=$|[\s,;\]])")
_DIGITS = re.compile(r"\d+")


def recipe_of(spec: JobSpec) -> str:
    if spec.recipe:
        return spec.recipe
    variables = (f"--{name}={value}" for name, value in sorted(spec.env.items()))
    text = " ".join([*spec.command, *variables])[:LONGEST_TEXT].lower()
    text = _FRACTION.sub("", _LABEL.sub("", _MODEL.sub(r"\1", text)))
    folder = _DIGITS.sub("", (spec.workdir or "")[:LONGEST_TEXT])
    return hashlib.blake2b(f"{folder}\0{text}".encode(), digest_size=6).hexdigest()


def remember(state: State, learned: RecipeLearned) -> None:
    """When there is no room, the user with the most recipes loses the one longest unused."""
    by_user = state.ledger.recipes
    own = by_user.setdefault(learned.user, {})
    is_new = own.pop(learned.recipe, None) is None
    own[learned.recipe] = learned.stats
    if is_new and len(own) > RECIPES_OF_A_USER:
        _forget_oldest(state, learned.user)
    elif is_new and sum(map(len, by_user.values())) > RECIPES:
        _forget_oldest(state, max(by_user, key=lambda user: len(by_user[user])))


def _forget_oldest(state: State, user: str) -> None:
    recipes = state.ledger.recipes[user]
    del recipes[next(iter(recipes))]
    if not recipes:
        del state.ledger.recipes[user]


def remembered(state: State) -> list[RecipeLearned]:
    return [
        RecipeLearned(user, recipe, stats)
        for user, recipes in state.ledger.recipes.items()
        for recipe, stats in recipes.items()
    ]
