"""Random objects that pick among each other, differently in each rank, come back as they were."""

import pickle
from concurrent.futures import ThreadPoolExecutor
from random import Random
from threading import Barrier, local
from types import SimpleNamespace as Node

import pytest

from tests.installed import needs

pytestmark = needs("torch")

RANKS, SEEDS = 3, 150
TOPS = ["best", "pair", "pool", "queue", "taken"]


def make(seed, rank):
    """A pool, two single objects, a pool within the first pool, and picks among all those."""
    shared, own = Random(seed), Random(f"{seed} {rank}")
    offset, more = 100 * rank * shared.randrange(2), own.randrange(3) * shared.randrange(2)
    nodes = [Node(name=at + offset, count=0, inner=[]) for at in range(7 + more)]
    holder = Node(pool=nodes[4:], pair=Node(left=nodes[0], right=nodes[1]))
    nodes[4].inner = nodes[2:4]
    if shared.randrange(3) == 0:
        nodes[2].inner = [nodes[4]]
    pick(holder, nodes, own)
    return holder, nodes


def pick(holder, nodes, random):
    holder.best, holder.taken = random.choice(nodes), random.choice([None, *nodes])
    holder.queue = random.choices(nodes, k=random.randrange(4))


def train(holder, nodes, random):
    for it in nodes:
        it.count += random.randrange(3)
    if random.randrange(2):
        random.shuffle(holder.pool)
    if random.randrange(2):
        pick(holder, [*nodes, Node(name=-random.randrange(9), count=0, inner=[])], random)


def shape(it, seen):
    """Its values, and which of its objects are the same."""
    if isinstance(it, list):
        return [shape(each, seen) for each in it]
    if not isinstance(it, Node) or id(it) in seen:
        return seen.get(id(it), it)
    seen[id(it)] = f"object {len(seen)}"
    return {key: shape(each, seen) for key, each in sorted(vars(it).items())}


@pytest.fixture
def save_all(monkeypatch):
    """With a thread for each rank."""
    from hocket.gate.checks import by_rank

    barrier, sent, thread = Barrier(RANKS, timeout=120), {}, local()

    def gather(own):
        sent[thread.rank] = pickle.dumps(own)
        barrier.wait()
        found = [pickle.loads(sent[rank]) for rank in range(RANKS)]
        barrier.wait()
        return found

    def save(rank, each):
        thread.rank = rank
        return each.state([], by_rank.Snapshot())

    monkeypatch.setattr(by_rank, "_has_peers", lambda: True)
    monkeypatch.setattr(by_rank, "_of_all_ranks", gather)
    monkeypatch.setattr(by_rank, "of_first_rank", lambda own: gather(own)[0])
    with ThreadPoolExecutor(RANKS) as pool:
        yield lambda every: list(pool.map(save, range(RANKS), every))


@pytest.mark.parametrize("words", [[], ["name", "count", "inner", "left", "right"]])
@pytest.mark.parametrize("gathers", [False, True])
def test_each_rank_has_what_it_had(save_all, capsys, words, gathers):
    from hocket.gate.checks.by_rank import ByRank
    from hocket.gate.checks.snapshot import Snapshot

    def start(seed, rank):
        holder, nodes = make(seed, rank)
        (each := ByRank()).add("holder", holder, TOPS + words)
        each.made.note(each.as_made([]))
        return each, holder, nodes

    for seed in range(SEEDS):
        every, holders, nodes = zip(*(start(seed, rank) for rank in range(RANKS)), strict=True)
        for rank in range(RANKS):
            train(holders[rank], nodes[rank], Random(f"training {seed} {rank}"))
        for rank, state in enumerate(save_all(every)):
            each, holder, _ = start(seed, rank)
            vars(holder).update(pickle.loads(pickle.dumps(vars(holders[rank * gathers]))))
            each.restore(state, [], Snapshot())
            # Objects whose attributes the hooks name are not copied, so some may be lacking.
            if capsys.readouterr().err:
                assert words and not gathers, (seed, rank)
            else:
                assert shape(holder, {}) == shape(holders[rank], {}), (seed, rank)
