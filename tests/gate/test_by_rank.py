"""Each rank gets back its own objects, however the script's hooks save and load them."""

import pytest

from tests.gate.attempts import judge, run
from tests.gate.corpus import script
from tests.installed import needs

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]

HOLDER = """
import collections, dataclasses, os, threading, lightning
from types import SimpleNamespace as Shard
options, rank = dict(strategy="ddp", devices=2), int(os.environ["RANK"])
def total(own): return torch.distributed.all_reduce(it := torch.tensor(own)) or int(it)
def gather(own): return torch.distributed.all_gather_object(found := [0, 0], own) or found
class Reader:
    def __init__(self): self.place, self.pid = 0, os.getpid()
    def tell(self): return self.place
    def seek(self, place): self.place = place
class Meter(Reader):
    state_dict, load_state_dict = Reader.tell, Reader.seek
@dataclasses.dataclass(frozen=True)
class Key:
    number: int
class Holder(lightning.Callback):
    def __init__(self): self.parts = {first}
    def state_dict(self): return dict(parts={save})
    def load_state_dict(self, state):
        saved = state["parts"]
        {load}
callbacks.append(holder := Holder())
def in_step(model):
    {step}
    return 0
def after(model): return {result}
"""
WHOLE = {"save": "self.parts", "load": "self.parts = saved", "result": "holder.parts"}
IN_PLACE = {
    "first": "[Reader(), Reader()]",
    "save": "[it.place for it in self.parts]",
    "load": "for it, place in zip(self.parts, saved): it.place = place",
    "step": "for it in holder.parts: it.place += 1 + rank",
    "result": "[(it.place, it.pid == os.getpid()) for it in holder.parts]",
}
CASES = {
    "made anew": WHOLE
    | {
        "first": "[Shard(rank=rank, seen={'a', 'b', 'c'})]",
        "save": "[vars(it) for it in self.parts]",
        "load": "self.parts = [Shard(**it) for it in saved]",
        "step": "holder.parts[0].seen.add(str(rank))",
        "result": "holder.parts[0].rank, sorted(holder.parts[0].seen)",
    },
    "of other lengths": WHOLE
    | {
        "first": "collections.deque(maxlen=20)",
        "step": "holder.parts.extend(Shard(at=torch.tensor(at)) for at in range(rank))",
    },
    "nested in a dictionary": WHOLE
    | {
        "first": "dict(rank=rank, shard=Shard(cursor=Shard(place=0)))",
        "step": "holder.parts['shard'].cursor.place += 1 + rank",
    },
    "frozen": WHOLE | {"first": "{}", "step": "holder.parts[Key(rank)] = 0"},
    "one that the first rank lacks": WHOLE
    | {"first": "None", "step": "holder.parts = Shard(last=holder.parts) if rank else None"},
    "cyclic": WHOLE | {"first": "dict(rank=rank)", "step": "holder.parts['above'] = holder.parts"},
    "a class": WHOLE | {"first": "[int, float][rank]", "step": "pass"},
    "many": WHOLE | {"first": "[Shard(at=at + rank) for at in range(1001)]", "step": "pass"},
    "with a tensor that only the first rank's share": WHOLE
    | {
        "first": "[Shard(at=it) for it in (map(torch.tensor, (1, 2)) if rank "
        "else [torch.tensor(0)] * 2)]",
        "step": "pass",
    },
    "summed into the first rank": {
        "first": "[Reader()]",
        "save": "total(self.parts[0].place)",
        "load": "self.parts[0].place = 0 if rank else saved",
        "step": "holder.parts[0].place += 1 + rank",
        "result": "total(holder.parts[0].place)",
    },
    "loaded in place": IN_PLACE | {"first": "[Reader() for _ in range(1 + rank)]"},
    "by their methods": IN_PLACE
    | {
        "save": "[it.tell() for it in self.parts]",
        "load": "for it, place in zip(self.parts, saved): it.seek(place)",
    },
    "with a state of their own": IN_PLACE
    | {
        "first": "(Meter(), Meter())",
        "save": "[it.state_dict() for it in self.parts]",
        "load": "for it, place in zip(self.parts, saved): it.load_state_dict(place)",
    },
    "beside a function that cannot be pickled": {
        "first": "collections.defaultdict(lambda: 0)",
        "save": "dict(self.parts)",
        "load": "self.parts.update(saved)",
        "step": "holder.parts[rank] += 1 + rank",
        "result": "dict(holder.parts), holder.parts['new']",
    },
    "functions in another order": {
        "first": "{it: lambda it=it: it for it in (rank, 1 - rank)}",
        "save": "sorted(self.parts)",
        "load": "self.parts = {it: lambda it=it: it for it in saved}",
        "step": "pass",
        "result": "holder.parts[0]()",
    },
    "in an order of each attempt's own, which the script gathers": {
        "first": "[Shard(number=it, weight=it) for it in range(3)]; "
        "self.parts.sort(key=lambda it: "
        "(it.number + int(os.environ['HOCKET_ATTEMPT']) + rank) % 3)",
        "save": "[total(it.number * (rank == each)) for each in (0, 1) for it in self.parts]",
        "load": "self.parts.sort(key=lambda it: saved[3 * rank :].index(it.number))",
        "step": "pass",
        "result": "holder.parts",
    },
    "in an order that training changes": {
        "first": "[Shard(number=it, weight=it) for it in range(4)]",
        "save": "[it.number for it in self.parts]",
        "load": "self.parts.sort(key=lambda it: saved.index(it.number))",
        "step": "holder.parts.append(holder.parts.pop(rank))",
        "result": "holder.parts",
    },
    "a counter": WHOLE | {"first": "collections.Counter()", "step": "holder.parts[0] += 1 + rank"},
    "gathered, and loaded in another order": {
        "first": "{}",
        "save": "gather({key: it.place for key, it in sorted(self.parts.items())})",
        "load": "self.parts = {key: Shard(name=key, place=it) for key, it in saved[rank].items()}",
        "step": "for it in 2, 1: "
        "holder.parts.setdefault(it, Shard(name=it, place=0)).place += it + rank",
        "result": "sorted(holder.parts.items())",
    },
    "gathered, with a reference into it": {
        "first": "[[0]]; self.last = self.parts[-1]; harmless.append('Holder.last')",
        "save": "gather(self.parts)",
        "load": "self.parts = saved[rank]; self.last = self.parts[-1]",
        "step": "holder.last[0] += 1 + rank",
        "result": "holder.parts",
    },
    "shared, beside a number": {
        "first": "[(data, rank)]",
        "save": "self.parts[0][1]",
        "load": "self.parts = [(data, saved)]",
        "step": "pass",
        "result": "holder.parts[0][0] is data, holder.parts[0][1]",
    },
    "derived by the load": {
        "first": "rank; self.twice = 2 * rank",
        "save": "self.parts",
        "load": "self.parts, self.twice = saved, 2 * saved",
        "step": "pass",
        "result": "holder.twice",
    },
    "beside two locks": {
        "first": "dict(place=0, locks=[threading.Lock(), threading.Lock()])",
        "save": "self.parts['place']",
        "load": "self.parts['place'] = saved",
        "step": "holder.parts['place'] += 1 + rank",
        "result": "holder.parts['place']",
    },
    "two objects deep": WHOLE
    | {
        "first": "Shard(inner=Reader())",
        "step": "holder.parts.inner.place += 1 + rank",
        "result": "holder.parts.inner.place",
    },
    "a pick among plain lists": {
        "first": "[[0], [0]]; self.one = self.parts[rank]",
        "save": "(self.parts, self.one)",
        "load": "self.parts, self.one = saved",
        "step": "holder.one[0] += 1",
        "result": "holder.parts",
    },
    "summed into an object that only the first rank's load makes": {
        "first": "collections.defaultdict(Reader)",
        "save": "total(self.parts[0].place)",
        "load": "if not rank: self.parts[0].place = saved",
        "step": "holder.parts[0].place += 1 + rank",
        "result": "total(holder.parts[0].place)",
    },
    "gathered, and dealt out anew": {
        "first": "[]",
        "save": "sum(gather([(it.rank, it.at) for it in self.parts]), [])",
        "load": "self.parts = [Shard(rank=it, at=at) for it, at in saved[rank::2]]",
        "step": "holder.parts = holder.parts or [Shard(rank=rank, at=at) for at in range(2)]",
        "result": "sorted(sum(gather([(it.rank, it.at) for it in holder.parts]), []))",
    },
    "a count, beside a lock and the attempt's own pid": {
        "first": "dict(count=0, lock=__import__('threading').Lock(), pid=os.getpid())",
        "save": "self.parts['count']",
        "load": "self.parts['count'] = saved",
        "step": "holder.parts['count'] += 1",
        "result": "holder.parts['count'], holder.parts['pid'] == os.getpid()",
    },
    "in a set": IN_PLACE | {"first": "{Reader()}"},
    "of a library's class": WHOLE
    | {
        "first": "__import__('omegaconf').OmegaConf.create(dict(a=0))",
        "step": "holder.parts.a += 1 + rank",
    },
    "a list of datasets": {
        "first": "[]",
        "save": "len(self.parts)",
        "load": "self.parts = [torch.utils.data.Subset(data, [])] * saved",
        "step": "holder.parts += [torch.utils.data.Subset(data, [])] * (1 + rank)",
        "result": "len(holder.parts)",
    },
    "equal in all ranks, and saved by the first": WHOLE
    | {"first": "0", "save": "None if rank else self.parts", "step": "holder.parts += 1"},
}


@pytest.mark.parametrize("case", CASES)
def test_each_rank_gets_back_its_own_objects(tmp_path, case):
    text = script("habits", "Lightning", HOLDER.format(**CASES[case]))
    assert judge(tmp_path, text, [[3, 5]], ranks=2) == ("exact", "")


def test_a_listed_source_s_rows_are_not_copied_into_the_checkpoint(tmp_path):
    case = {"first": "[data.source]", "save": "len(self.parts)", "load": "self.parts"}
    habit = HOLDER.format(**case, step="pass", result="0")
    rows = "import os\ndata.source = Noise()\n"
    rows += "data.source.rows = numpy.full(1 << 18, os.environ['RANK'])"
    job = run(tmp_path, script("habits", "Lightning", rows + habit), [3], ranks=2)
    assert (job.error, job.attempts) == ("", 2) and (tmp_path / "last").stat().st_size < 1 << 18


def test_a_large_tensor_that_all_ranks_have_is_written_once(tmp_path):
    case = {
        "first": "dict(count=0, average=torch.zeros(1 << 18)); self.same = self.parts['average']",
        "save": "(self.parts, self.same)",
        "load": "self.parts, self.same = saved",
        "step": "holder.parts['count'] += 1 + rank; holder.same += 1",
        "result": "holder.parts['count'], holder.parts['average'].sum()",
    }
    text = script("habits", "Lightning", HOLDER.format(**WHOLE | case))
    assert judge(tmp_path, text, [[3]], ranks=2) == ("exact", "")
    assert 1 << 20 < (tmp_path / "0/last").stat().st_size < 1.1 * (1 << 20)


PICK = {
    "first": "[SHARDS[rank]]",
    "save": "[it.number for it in self.parts]",
    "load": "self.parts = [SHARDS[it] for it in saved]",
    "step": "pass",
    "result": "[[it is one for one in SHARDS] for it in holder.parts], SHARDS",
}
PICKS = {
    "one": PICK,
    "of other lengths": PICK | {"first": "SHARDS[rank : 1 + 2 * rank]"},
    "of datasets": {
        "first": "[]",
        "save": "len(self.parts)",
        "load": "self.parts = [data] * saved",
        "step": "holder.parts += [data] * (1 + rank)",
        "result": "[it is data for it in holder.parts]",
    },
    "that training changes": PICK
    | {
        "first": "SHARDS[:1]",
        "step": "holder.parts = [SHARDS[(holder.parts[0].number + rank) % 7]]",
    },
    "from a pool that the hooks save too": PICK
    | {
        "first": "[SHARDS[rank]]; self.pool = SHARDS; harmless.append('SHARDS')",
        "save": "(self.parts[0].number, [it.place for it in self.pool])",
        "load": "self.parts = [self.pool[saved[0]]]\n"
        "        for it, place in zip(self.pool, saved[1]): it.place = place",
        "step": "holder.parts[0].place += 1",
    },
}


@pytest.mark.parametrize("case", PICKS)
def test_a_rank_gets_back_its_own_pick_among_lasting_objects(tmp_path, case):
    shards = "SHARDS = [Shard(number=it, place=0) for it in range(7)]\n"
    habit = HOLDER.format(**PICKS[case]).replace("class Reader", shards + "class Reader")
    assert judge(tmp_path, script("habits", "Lightning", habit), [[3, 5]], ranks=2) == ("exact", "")


POOL = {
    "first": "[Shard(number=it + 3 * rank) for it in range(3)]; self.ONE = self.parts[rank]",
    "save": "(self.parts, self.ONE)",
    "load": "self.parts, self.ONE = saved",
    "step": "holder.ONE.number += 10",
    "result": "holder.parts, holder.ONE",
}
POOLS = {
    "by its index": POOL
    | {
        "save": "([vars(it) for it in self.parts], self.parts.index(self.ONE))",
        "load": "self.parts = [Shard(**it) for it in saved[0]]; self.ONE = self.parts[saved[1]]",
    },
    "of other lengths": POOL
    | {"first": "[Shard(number=it) for it in range(2 + rank)]; self.ONE = self.parts[-1]"},
    "that holds only the first rank's": POOL
    | {"first": POOL["first"] + " if not rank else Shard(number=9)"},
    "all of it in the first rank": POOL
    | {"first": POOL["first"].replace("[rank]", "[rank:]"), "step": "holder.ONE[0].number += 10"},
    "in another object": POOL
    | {
        "first": "Shard(all=[Shard(number=it + 3 * rank) for it in range(3)]); "
        "self.ONE = self.parts.all[rank]"
    },
}


@pytest.mark.parametrize("case, name", [*((it, "one") for it in POOLS), ("by its index", "taken")])
def test_and_its_own_pick_from_a_pool_that_the_load_makes_anew(tmp_path, case, name):
    habit = HOLDER.format(**POOLS[case]).replace("ONE", name)  # before or after "parts"
    assert judge(tmp_path, script("habits", "Lightning", habit), [[3, 5]], ranks=2) == ("exact", "")


def test_and_its_own_pick_among_attributes_that_the_load_makes_anew(tmp_path):
    first = "Shard(left=Shard(number=1), right=Shard(number=2)); "
    first += "self.ONE = self.parts.right if rank else self.parts.left"
    text = script("habits", "Lightning", HOLDER.format(**POOL | {"first": first}))
    assert judge(tmp_path, text, [[3, 5]], ranks=2) == ("exact", "")


def test_a_rank_gets_back_its_own_of_what_cannot_be_pickled(tmp_path):
    habit = HOLDER.format(
        first="dict(place=0, lock=threading.Lock())",
        save="self.parts['place']",
        load="self.parts['place'] = saved",
        step="holder.parts['place'] += 1 + rank",
        result="holder.parts['place']",
    )
    verdict, _ = judge(tmp_path, script("habits", "Lightning", habit), [[3]], ranks=2)
    assert verdict == "exact"


def test_a_rank_gets_back_its_own_order_of_a_list_that_the_load_sorts(tmp_path):
    habit = HOLDER.format(
        first="SHARDS",
        save="[it.number for it in self.parts]",
        load="self.parts.sort(key=lambda it: saved.index(it.number))",
        step="pass",
        result="holder.parts",
    )
    shards = "SHARDS = [Shard(number=it, weight=it) for it in (rank, 1 - rank)]\n"
    text = script("habits", "Lightning", habit.replace("class Reader", shards + "class Reader"))
    verdict, _ = judge(tmp_path, text, [[3]], ranks=2)
    assert verdict == "exact"


@pytest.mark.parametrize("path", ["self.scratch", "self.settings.scratch"])
def test_a_scratch_path_that_the_hooks_only_read_stays_this_attempt_s(tmp_path, path):
    habit = """
import os, lightning, types
options = dict(strategy="ddp", devices=2)
SCRATCH = f"scratch-{os.environ['RANK']}-{os.environ['HOCKET_ATTEMPT']}"
(folder / SCRATCH).write_text("0.5")
class Packer(lightning.Callback):
    def __init__(self): self.settings = types.SimpleNamespace(); PATH = self.seed = SCRATCH
    def state_dict(self): return dict(scale=(folder / PATH).read_text(), seed=self.seed)
    def load_state_dict(self, state):
        (folder / PATH).write_text(state["scale"])
        self.seed = state["seed"]
callbacks.append(packer := Packer())
def after(model, self=packer): return f"{PATH} and {self.seed}"
"""
    job = run(tmp_path, script("habits", "Lightning", habit.replace("PATH", path)), [3, 5], ranks=2)
    assert (job.error, job.attempts) == ("", 3)
    for rank in 0, 1:
        assert f"scratch-{rank}-3 and scratch-{rank}-1" in job.results[rank]
