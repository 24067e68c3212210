import pytest

from hocket.model.job import RecipeStats
from hocket.model.messages import Exit
from hocket.model.planning import RecipeLearned
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import recipes, snapshot
from tests.scheduler.core.driver import OK, Driver, briefing
from tests.scheduler.invariants import loaded


@pytest.mark.parametrize(
    ("command", "one", "other", "alike"),
    [
        ("python train.py --seed {} --layers 12", "1", "22", True),
        ("python train.py --learning_rate={}", "3e-4", "0.001", True),
        ("python train.py optim.betas=[0.9,{}] trainer.max_epochs=3", "0.95", "0.999", True),
        ("python train.py seed={}", "1", "2", True),
        ("python train.py --output_dir {} --bf16", "runs/a", "runs/b", True),
        ("torchrun --nnodes {0} --nproc-per-node {0} train.py", "2", "8", True),
        ("python train.py --layers {}", "12", "48", False),
        ("python train.py --seed 1 --batch-size={}", "32", "512", False),
        ("python train.py --model_name {}", "gpt2", "gpt2-xl", False),
        ("python train.py --model {}", "qwen-0.5b", "qwen-1.5b", False),
        ("python train.py --resume {}", "--fsdp", "--ddp", False),
        ("python {}.py", "train", "evaluate", False),
    ],
)
def test_a_sweep_is_one_recipe_and_another_model_is_another(
    command: str, one: str, other: str, alike: bool
) -> None:
    lines = [command.format(value) for value in (one, other)]
    plain = [JobSpec(tuple(line.split()), 8 * 2**n) for n, line in enumerate(lines)]
    wrapped = [JobSpec(("sh", "-c", line)) for line in lines]
    for specs in plain, wrapped:
        assert (len(set(map(recipes.recipe_of, specs))) == 1) == alike


def test_variables_and_folders_count_but_not_their_run_numbers() -> None:
    def recipe(workdir: str, **env: str) -> str:
        return recipes.recipe_of(JobSpec(("train",), env=env, workdir=workdir))

    assert recipe("/runs/1", SEED="1") == recipe("/runs/20", SEED="2") != recipe("/other", SEED="2")
    assert recipe("/", MODEL="small") != recipe("/", MODEL="large")


def test_the_planner_hears_of_user_and_recipe_and_whether_a_job_ran_to_its_end(
    site: Driver,
) -> None:
    for end in OK, Exit("exited", 1):
        job = site.submit(JobSpec(("train",), 8, recipe="llama"))
        (queued,) = site.news()
        request = queued.request
        assert (request.user, request.recipe, request.mesh) == ("alice", "llama", ())
        site.place(job, 0)
        site.report(0, job, end)
        assert site.news()[0].ended.how == ("finished" if end == OK else "failed")


def test_recipes_reach_the_next_planner_and_a_flood_evicts_only_its_own(
    site: Driver, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(recipes, "RECIPES", 6)
    monkeypatch.setattr(recipes, "RECIPES_OF_A_USER", 4)
    alices = RecipeLearned("alice", "0", RecipeStats(save_s=9.0))
    site.decide(alices)
    for user in "mallory", "eve":
        for number in range(20):
            site.decide(RecipeLearned(user, str(number), RecipeStats(save_s=number)))
        assert max(map(len, site.state.ledger.recipes.values())) <= 4
    first, *rest = briefing(loaded(snapshot.encode(site.state)))
    assert first == alices and len(rest) == 5
    assert rest[-1] == RecipeLearned("eve", "19", RecipeStats(save_s=19))
