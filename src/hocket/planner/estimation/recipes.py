"""What jobs were seen to do, remembered by recipe, and what that says about the next one.

A job's pattern is predicted from three sources: its recipe, its user's latest jobs of the same
size, and the whole site. How far to trust each of the first two over the next is itself learned,
from how well it has predicted that user's jobs. Only a user's own jobs write to what is remembered
for that user, and each user has only a few votes in the site's guess.
"""

from collections import OrderedDict, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import islice

from msgspec.structs import replace

from hocket.model.job import Pattern, Profile, RecipeStats, Request, SeenPattern, SeenRun
from hocket.model.planning import RecipeLearned
from hocket.planner.estimation.recent import Recent
from hocket.planner.network.features import ALL_TO_ALL, RING

MOST_RECIPES = 20_000
REMEMBERED = 8  # patterns and run times of a recipe
LEAST_CHANCE = 0.04  # a pattern less likely than this is not planned for
MOST_PATTERNS = 4
TRUST_MEMORY = 100  # jobs
_FIRST_GUESS = {RING: 1.5, ALL_TO_ALL: 0.75, 2: 0.4, 4: 0.35}  # in recipes
_NOTHING = RecipeStats()

Chances = dict[int, float]  # by pattern


class Trust:
    """The chance that a job does as a source says, and not as the wider guess would have it."""

    def __init__(self, first_guess: float) -> None:
        self.chance, self._jobs = first_guess, 5

    def blend(self, own: Chances, wider: Chances) -> Chances:
        if not own:
            return wider
        return {
            pattern: self.chance * own.get(pattern, 0) + (1 - self.chance) * wider.get(pattern, 0)
            for pattern in own | wider
        }

    def learn(self, own: Chances, wider: Chances, seen: int) -> None:
        """One step of expectation-maximisation."""
        if own and (expected := self.blend(own, wider).get(seen)):
            self._jobs = min(TRUST_MEMORY, self._jobs + 1)
            self.chance += (self.chance * own.get(seen, 0) / expected - self.chance) / self._jobs
            self.chance = min(0.98, max(0.02, self.chance))


@dataclass(slots=True)
class _User:
    recipes: OrderedDict[str, RecipeStats] = field(default_factory=OrderedDict)
    recipe_trust: Trust = field(default_factory=lambda: Trust(0.9))
    habit_trust: Trust = field(default_factory=lambda: Trust(0.5))


_NOBODY = _User()


class Recipes:
    def __init__(self) -> None:
        self._users: defaultdict[str, _User] = defaultdict(_User)
        self._count = 0
        self._unsaved: dict[tuple[str, str], None] = {}
        self._votes = Recent[SeenPattern]()  # the first of each recipe and size
        self._site_guesses: dict[int, Chances] = {}  # by servers, worked out again every few votes

    def of(self, request: Request) -> RecipeStats:
        return self._get(request.owner, request.recipe)

    def habit_of(self, request: Request) -> RecipeStats:
        return self._get(request.owner, _habit(request))

    def recall(self, user: str, recipe: str, stats: RecipeStats) -> None:
        """Take over what an earlier planner learned."""
        for seen in {_size(seen.servers): seen for seen in stats.patterns}.values():
            self._vote(user, seen)
        self._store(user, recipe, stats)

    def update(self, request: Request, **changes: object) -> None:
        self._update(request.owner, request.recipe, **changes)

    def add_profile(self, request: Request, profile: Profile) -> None:
        for recipe in (request.recipe, _habit(request)):
            self._update(request.owner, recipe, profile=profile)

    def add_run(self, request: Request, run: SeenRun) -> None:
        for recipe in (request.recipe, _habit(request)):
            earlier = self._get(request.owner, recipe).runs
            self._update(request.owner, recipe, runs=(*earlier, run)[-REMEMBERED:])

    def add_pattern(self, request: Request, seen: SeenPattern) -> None:
        pattern = code_of(seen.pattern, seen.stages)
        recipe, habit, site = self._sources(request, seen.servers)
        user = self._users[request.owner]
        user.recipe_trust.learn(recipe, user.habit_trust.blend(habit, site), pattern)
        if not recipe:
            user.habit_trust.learn(habit, site, pattern)
        if all(_size(each.servers) != _size(seen.servers) for each in self.of(request).patterns):
            self._vote(request.owner, seen)
        for name in (request.recipe, _habit(request)):
            earlier = self._get(request.owner, name).patterns
            self._update(request.owner, name, patterns=(*earlier, seen)[-REMEMBERED:])

    def take_unsaved(self, most: int) -> list[RecipeLearned]:
        keys = list(islice(self._unsaved, most))
        for key in keys:
            del self._unsaved[key]
        return [RecipeLearned(user, recipe, self._get(user, recipe)) for user, recipe in keys]

    def habitual_profile(self, request: Request) -> Profile | None:
        """That of the user's last job of this size, if that user's jobs tend to be alike."""
        trusted = self._users.get(request.owner, _NOBODY).habit_trust.chance > 0.5
        return self._get(request.owner, _habit(request)).profile if trusted else None

    def patterns(self, request: Request, servers: int) -> Chances:
        """The patterns that a job may well have, likeliest first."""
        recipe, habit, site = self._sources(request, servers)
        user = self._users.get(request.owner, _NOBODY)
        chances = user.recipe_trust.blend(recipe, user.habit_trust.blend(habit, site))
        first, *others = sorted(chances, key=lambda pattern: -chances[pattern])[:MOST_PATTERNS]
        likely = [first, *(pattern for pattern in others if chances[pattern] >= LEAST_CHANCE)]
        return _normalised({pattern: chances[pattern] for pattern in likely})

    def _sources(self, request: Request, servers: int) -> tuple[Chances, Chances, Chances]:
        if servers not in self._site_guesses:
            self._site_guesses[servers] = self._site_guess(servers)
        site = self._site_guesses[servers]
        recipe, habit = self.of(request), self._get(request.owner, _habit(request))
        return (
            _chances(recipe.patterns, servers, site),
            _chances(habit.patterns, servers, site),
            site,
        )

    def _site_guess(self, servers: int) -> Chances:
        """Jobs of about the same size count most."""
        weights: defaultdict[int, float] = defaultdict(float, _FIRST_GUESS)
        for seen in self._votes.of_site():
            nearness = 8.0 ** -abs(_size(seen.servers) - _size(servers))
            weights[code_of(seen.pattern, seen.stages)] += nearness
        grids = {p: weight for p, weight in weights.items() if p > RING}
        possible = _normalised({p: w for p, w in grids.items() if p < servers and servers % p == 0})
        plain = {pattern: weights[pattern] for pattern in (RING, ALL_TO_ALL)}
        return _normalised(plain | {p: c * sum(grids.values()) for p, c in possible.items()})

    def _vote(self, user: str, seen: SeenPattern) -> None:
        self._votes.add(user, seen)
        if self._votes.seen < 100 or self._votes.seen % 10 == 0:
            self._site_guesses.clear()

    def _get(self, user: str, recipe: str | None) -> RecipeStats:
        return self._users.get(user, _NOBODY).recipes.get(recipe or "", _NOTHING)

    def _update(self, user: str, recipe: str | None, **changes: object) -> None:
        if recipe:
            self._store(user, recipe, replace(self._get(user, recipe), **changes))
            self._unsaved[user, recipe] = None

    def _store(self, user: str, recipe: str, stats: RecipeStats) -> None:
        """When there is no more room, the user who has most gives up the one unused longest."""
        recipes = self._users[user].recipes
        self._count += recipe not in recipes
        recipes[recipe] = stats
        recipes.move_to_end(recipe)
        if self._count > MOST_RECIPES:
            user = max(self._users, key=lambda name: len(self._users[name].recipes))
            recipes = self._users[user].recipes
            self._unsaved.pop((user, recipes.popitem(last=False)[0]), None)
            self._count -= 1
            if not recipes:
                del self._users[user]


def code_of(pattern: Pattern, stages: int) -> int:
    return ALL_TO_ALL if pattern == "all_to_all" else stages if pattern == "grid" else RING


def name_of(code: int) -> Pattern:
    return "all_to_all" if code == ALL_TO_ALL else "ring" if code == RING else "grid"


def _chances(history: Sequence[SeenPattern], servers: int, site: Chances) -> Chances:
    """A grid of another size may have other rows, for which the site's guess is taken."""
    grids = _normalised({pattern: chance for pattern, chance in site.items() if pattern > RING})
    weights: defaultdict[int, float] = defaultdict(float)
    for seen in history:
        pattern = code_of(seen.pattern, seen.stages)
        as_seen = pattern <= RING or seen.servers == servers
        for each, weight in ({pattern: 1.0} if as_seen else grids).items():
            weights[each] += weight * (4 if seen.servers == servers else 1)
    return _normalised(weights)


def _normalised(weights: Chances) -> Chances:
    total = sum(weights.values())
    return {pattern: weight / total for pattern, weight in weights.items()}


def _habit(request: Request) -> str:
    """A user's jobs of one size are remembered as a recipe too, by a name that no other has."""
    return f"{request.accelerators} accelerators"


def _size(servers: int) -> int:
    return servers.bit_length()
