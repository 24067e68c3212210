"""Every trained weight comes back with its values and its type, or that is said by name."""

import zlib

import pytest

from tests.gate.attempts import judge, run
from tests.gate.corpus import script
from tests.gate.test_checked_stops import both
from tests.gate.test_exact_resumes import EXACT, language_model
from tests.installed import needs

pytestmark = [needs("lightning", "transformers", "peft"), pytest.mark.slow]

PROMPT = "task_type='CAUSAL_LM', num_virtual_tokens=2, encoder_hidden_size=4"
ADAPTERS = {
    "p-tuning": f"model = peft.get_peft_model(model, peft.PromptEncoderConfig({PROMPT}))",
    "a projected prefix": "model = peft.get_peft_model(model, "
    f"peft.PrefixTuningConfig({PROMPT}, prefix_projection=True))",
    "bfloat16": "model = peft.get_peft_model(model, lora).to(torch.bfloat16)",
    "add_adapter": "model.add_adapter(lora)",
    "two at once": "model = peft.get_peft_model(model, lora); model.add_adapter('b', lora); "
    "model.base_model.set_adapter(['default', 'b'])",
}
CRASH = "crash_at, options = 5, dict(save_steps=4)"


def adapted(how, habit=""):
    lora = "import peft\nlora = peft.LoraConfig(r=2, target_modules=['q_proj'])"
    return language_model(habit).replace("\narguments =", f"\n{lora}\n{how}\narguments =")


@pytest.mark.parametrize("kind", ADAPTERS)
def test_adapters_resume_exactly_after_a_crash_and_after_stops(tmp_path, kind):
    text = adapted(ADAPTERS[kind], CRASH)
    job, whole = run(tmp_path / "cut", text, [8, 10]), run(tmp_path / "whole", text, crashes=False)
    assert (job.error, job.declines, job.attempts, job.results) == ("", [], 4, whole.results)


@pytest.mark.parametrize(
    "how", ["model = peft.get_peft_model(model, lora)", ADAPTERS["add_adapter"]]
)
def test_frozen_embeddings_that_peft_saves_come_back(tmp_path, how):
    unseeded = """
model.save_pretrained("base") if not os.path.exists("base") else None
model = transformers.AutoModelForCausalLM.from_pretrained("base")
torch.manual_seed(int(os.environ["HOCKET_ATTEMPT"]))
model.resize_token_embeddings(40, mean_resizing=False), torch.manual_seed(0)
"""
    text = adapted(unseeded + how, CRASH)
    job, whole = run(tmp_path / "cut", text), run(tmp_path / "whole", text, crashes=False)
    assert (job.error, job.attempts, job.results) == ("", 2, whole.results)


AS_BEFORE = """
for file in folder.glob("run/*/hocket_0_of_1.pt"):
    torch.save({key: it for key, it in torch.load(file).items() if key != "weights"}, file)
    file.with_name("hocket_weights.pt").unlink(missing_ok=True)
"""


def test_an_earlier_release_s_checkpoint_keeps_the_adapter_s_type(tmp_path):
    text = adapted(ADAPTERS["bfloat16"], CRASH + AS_BEFORE)
    job, whole = run(tmp_path / "cut", text), run(tmp_path / "whole", text, crashes=False)
    assert (job.error, job.attempts, job.results) == ("", 2, whole.results)


def test_and_is_refused_by_name_if_it_lacks_a_trained_weight(tmp_path):
    error = run(tmp_path, adapted(ADAPTERS["p-tuning"], CRASH + AS_BEFORE)).error
    assert "cannot be resumed exactly, because of model.prompt_encoder.default.mlp_head" in error


def test_a_load_that_fails_its_trial_declines_the_stop(tmp_path):
    habit = """
class Own(transformers.Trainer):
    def _load_from_checkpoint(self, *given): super()._load_from_checkpoint(*given)
transformers.Trainer = Own
"""
    verdict, why = judge(tmp_path, adapted(ADAPTERS["add_adapter"], habit), [[3, 5]])
    assert verdict == "declined" and why.startswith("checkpoint cannot be loaded")


def test_a_weight_that_the_trainer_s_files_lack_is_stored(tmp_path):
    text = adapted("model._keys_to_ignore_on_save = {'lm_head.weight'}", CRASH)
    job, whole = run(tmp_path / "cut", text, [9]), run(tmp_path / "whole", text, crashes=False)
    assert (job.error, job.attempts, job.results) == ("", 3, whole.results)


@pytest.mark.parametrize("change", ["state.pop('a.weight')", "state.update(halves(state))"])
def test_so_is_one_that_a_hook_drops_or_rounds_under_lightning(tmp_path, change):
    habit = f"""
import lightning
def halves(state): return {{name: it.half() for name, it in state.items()}}
def set_up(model): model.strict_loading = False
class Shrink(lightning.Callback):
    def on_save_checkpoint(self, trainer, model, checkpoint):
        state = checkpoint["state_dict"]
        {change}
callbacks.append(Shrink())
"""
    assert judge(tmp_path, script("habits", "Lightning", habit), [[4]]) == EXACT


@both
def test_and_one_that_differs_between_the_ranks(tmp_path, framework):
    habit = """
import os
def in_step(model):
    model.a.weight.data += 0.01 * int(os.environ["RANK"])
    return 0
"""
    ddp = "options = dict(strategy='ddp', devices=2)" * (framework == "Lightning")
    assert judge(tmp_path, script("habits", framework, habit + ddp), [[3]], ranks=2) == EXACT


def test_a_weight_that_comes_back_changed_is_refused_by_name(tmp_path):
    habit = """
import safetensors.torch
for file in folder.glob("run/checkpoint-4/model.safetensors"):
    weights = safetensors.torch.load(file.read_bytes())
    weights["lm_head.weight"][0, 1] = 7
    safetensors.torch.save_file(weights, file)
"""
    text = language_model(CRASH + habit)
    assert "model.lm_head.weight has other values or another type" in run(tmp_path, text).error
    assert not run(tmp_path, "harmless.append('replay')" + text, crashes=False).error


ONLY_TRAINED = """
def set_up(model):
    model.strict_loading, model.norm = False, torch.nn.BatchNorm1d(1, affine=False)
    model.teacher = torch.nn.Parameter(torch.zeros(1), requires_grad=False)
    model.base = torch.nn.Parameter(torch.ones(1), requires_grad=False)
def in_step(model):
    model.teacher.data += 1
    model.norm(torch.rand(2, 1))
    return model.teacher.item() + model.norm.running_mean.item()
class Small(lightning.Callback):
    def on_save_checkpoint(self, trainer, model, checkpoint):
        trained = [name for name, it in model.named_parameters() if it.requires_grad]
        checkpoint["state_dict"] = {name: checkpoint["state_dict"][name] for name in trained}
callbacks.append(Small())
"""


def test_buffers_and_frozen_weights_that_change_are_stored_if_a_hook_drops_them(tmp_path):
    import torch

    text = script("habits", "Lightning", "import lightning" + ONLY_TRAINED)
    assert judge(tmp_path, text, [[2, 5]]) == EXACT
    stored = torch.load(tmp_path / "0/last", weights_only=False)["hocket_progress"][0]["tensors"]
    assert "teacher" in stored and "base" not in stored


def test_so_are_those_that_the_trainer_leaves_out(tmp_path):
    habit = (
        ONLY_TRAINED.partition("class Small")[0]
        + """
import transformers
def save(trainer, folder, state_dict=None, usual=transformers.Trainer._save):
    trained = {name: it for name, it in trainer.model.named_parameters() if it.requires_grad}
    usual(trainer, folder, trained)
transformers.Trainer._save = save
torch.nn.Module._keys_to_ignore_on_save = None
"""
    )
    assert judge(tmp_path, script("habits", "Trainer", habit), [[2, 5]]) == EXACT


@pytest.mark.parametrize("size", [0, 3, 700_000])
def test_a_checksum_leaves_a_buffer_free_to_grow(size):
    import torch

    from hocket.gate.checks.parts import checksum

    buffer = torch.rand(size)
    assert checksum(buffer) == zlib.crc32(buffer.clone().numpy())
    assert len(buffer.resize_(size + 100)) == size + 100


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize(
    "kind",
    [
        "torch.quantize_per_tensor(x, 1, 0, torch.qint8)",
        "torch.quantize_per_channel(x, torch.ones(2), torch.zeros(2).long(), 0, torch.qint8)",
        "x.to_mkldnn()",
        "torch.nested.nested_tensor([x, x[:1]])",
        "x.to_sparse()",
    ],
)
def test_a_buffer_of_any_kind_has_a_checksum_of_its_values(kind):
    import torch

    from hocket.gate.checks.weights import sums_of

    names = ({"torch": torch, "x": torch.full((2, 3), it)} for it in (1.0, 1.0, 2.0))
    first, same, other = (sums_of({"buffer": eval(kind, it)}) for it in names)
    assert first == same != other


def test_a_buffer_that_changes_beside_adapters_declines_nothing(tmp_path):
    how = """model.lm_head.register_buffer("seen", torch.zeros(1))
model.lm_head.register_forward_hook(lambda it, _, logits: logits * (1 + it.seen.add_(1).item()))
model = peft.get_peft_model(model, lora)"""
    assert judge(tmp_path, adapted(how), [[2, 5]]) == EXACT
