"""What the frameworks lose as they load, and what the replay may hold against a job."""

import shutil

import pytest

from tests.gate.attempts import judge, run
from tests.gate.corpus import script
from tests.gate.test_checked_stops import SCRATCH, UNNAMED, both
from tests.installed import needs
from tests.known_bugs import known_bug, the_bug

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]

EXACT = "exact", ""
LANGUAGE_MODEL = """
import os, torch, transformers
from hocket.gate.huggingface_saving import SaveOnSignal, last_checkpoint
transformers.set_seed(0)
class Pace(transformers.TrainerCallback):
    def on_step_begin(self, args, state, control, **more):
        step()
        state.global_step == crash_at and os.environ["HOCKET_ATTEMPT"] == "1" and crash()
kind, dtype, options, crash_at = "llama", torch.float32, {}, None
rows = [dict(input_ids=it, labels=it) for it in torch.randint(32, [8, 8])]
HERE
config = transformers.AutoConfig.for_model(
    kind, vocab_size=32, hidden_size=16, intermediate_size=16, num_hidden_layers=1,
    num_attention_heads=2, num_key_value_heads=2, use_cache=False,
)
model = transformers.AutoModelForCausalLM.from_config(config, dtype=dtype)
arguments = transformers.TrainingArguments(
    "run", per_device_train_batch_size=2, learning_rate=0.01, use_cpu=True, disable_tqdm=True,
    **options
)
callbacks = [SaveOnSignal(harmless=harmless), Pace()]
trainer = transformers.Trainer(model, arguments, train_dataset=rows, callbacks=callbacks)
trainer.train(resume_from_checkpoint=last_checkpoint("run"))
result = [it.double().abs().sum().item() for it in model.parameters()]
"""


def language_model(habit):
    return LANGUAGE_MODEL.replace("HERE", habit)


@pytest.mark.parametrize("kind", ["mixtral", "gpt_neox"])
def test_weights_that_are_saved_under_other_names_come_back(tmp_path, kind):
    text = language_model(f"kind, crash_at, options = {kind!r}, 5, dict(save_steps=4)")
    job, whole = run(tmp_path / "cut", text, [9]), run(tmp_path / "whole", text, crashes=False)
    assert (job.error, job.attempts, job.results) == ("", 3, whole.results)


def test_a_batch_sampler_has_its_epoch_again(tmp_path):
    habit = "rows *= 2\noptions = dict(train_sampling_strategy='batch_rebalance')"
    assert judge(tmp_path, language_model(habit), [[6]], ranks=2) == EXACT


def test_a_stream_that_ends_before_its_length_finds_its_place(tmp_path):
    habit = """
class Packed(torch.utils.data.IterableDataset):
    def __len__(self): return 5
    def __iter__(self): return (dict(x=torch.tensor([at]).float(), labels=0.0) for at in range(3))
data = Packed()
"""
    assert judge(tmp_path, script("habits", "Trainer", habit), [[3, 4, 7], [6]]) == EXACT


def test_the_trainer_s_optimizer_keeps_its_precision(tmp_path):
    habit = "dtype, options = torch.bfloat16, dict(optim='adafactor')"
    assert judge(tmp_path, language_model(habit), [[3]]) == EXACT


def test_so_does_lightning_s(tmp_path):
    habit = """
from transformers import Adafactor
options = dict(precision="bf16-true")
def after(model): return [it["RMS"].dtype for it in trainer.optimizers[0].state.values()], [
    it["exp_avg_sq"].item() for it in trainer.optimizers[0].state.values() if "exp_avg_sq" in it
]
"""
    edits = [("torch.optim.Adam(part.parameters(), 0.1)", "Adafactor(part.parameters())")]
    assert judge(tmp_path, script("habits", "Lightning", habit, edits), [[4]]) == EXACT


def test_lightning_loads_a_rate_that_came_from_numpy(tmp_path):
    edits = [("parameters(), 0.1)", "parameters(), numpy.cos(1.5))")]
    assert judge(tmp_path, script("habits", "Lightning", "", edits), [[4]]) == EXACT


OWN_SUM = """
import os, lightning, transformers
def in_step(model):
    holder.total += 1 + int(os.environ["RANK"])
    return 0
def after(model): return holder.total
"""
SAVED_BY_THE_SCRIPT = {
    "Lightning hook": """
Net.on_save_checkpoint = lambda self, saved: saved.update(total=self.total)
def load(self, saved): self.total = saved["total"]
Net.on_load_checkpoint = load
def set_up(model):
    global holder
    holder, model.total = model, torch.zeros(2)
""",
    "Lightning callback": """
class Holder(lightning.Callback):
    def __init__(self): self.total = 0
    def state_dict(self): return {"total": self.total}
    def load_state_dict(self, saved): self.total = saved["total"]
callbacks.append(holder := Holder())
""",
    "Trainer callback": """
class Holder(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
    def __init__(self): self.total = 0
    def state(self): return {"args": {}, "attributes": {"total": self.total}}
callbacks.append(holder := Holder())
""",
}


@pytest.mark.parametrize("case", SAVED_BY_THE_SCRIPT)
def test_each_rank_gets_back_its_own_of_what_the_script_saves(tmp_path, case):
    ddp = "options = dict(strategy='ddp', devices=2)" * case.startswith("Lightning")
    text = script("habits", case.split()[0], OWN_SUM + SAVED_BY_THE_SCRIPT[case] + ddp)
    assert judge(tmp_path, text, [[3]], ranks=2) == EXACT


@both
def test_a_forced_end_waits_for_the_epoch_s_end_that_clears_a_list(tmp_path, framework):
    habit = """
outputs = []
def in_step(model): return outputs.append(1) or len(outputs)
def at_epoch_end(model): outputs.clear()
"""
    assert judge(tmp_path, script("habits", framework, habit), [[4]], force=True) == EXACT


@both
def test_a_marked_checkpoint_destroys_no_sound_one(tmp_path, framework):
    habit = """
import os
def in_step(model):
    global count
    count += os.environ["HOCKET_ATTEMPT"] == "2"
    return 0
"""
    run(tmp_path, text := script("habits", framework, habit), [2, 4], force=True, most_attempts=2)
    error = run(tmp_path, text).error
    (marked,) = [it for it in tmp_path.iterdir() if f"{it} cannot be resumed" in error]
    shutil.rmtree(marked) if marked.is_dir() else marked.unlink()
    job = run(tmp_path, text)
    assert (job.steps, job.results) == (7, run(tmp_path / "whole", text).results)


def test_the_trainer_syncs_a_checkpoint_before_it_deletes_the_last(tmp_path):
    habit = """
import os, shutil
options, synced, unsynced = dict(save_steps=4, save_total_limit=1), set(), []
os.fsync = lambda file: synced.add(os.readlink(f"/proc/self/fd/{file}"))
def remove(path, usual=shutil.rmtree, **more):
    if str(path).endswith("/checkpoint-4"):
        unsynced.append({*map(str, folder.glob("checkpoint-8/[!h]*"))} - synced)
    usual(path, **more)
shutil.rmtree = remove
def after(model): return unsynced
"""
    assert run(tmp_path, script("habits", "Trainer", habit)).results[0].endswith("[set()])")


@both
def test_a_file_that_another_program_has_changed_fails_no_replay(tmp_path, framework):
    habit = """
import os
os.system("seq $HOCKET_ATTEMPT > mix")
def in_step(model): return len((folder / "mix").read_text())
"""
    job = run(tmp_path, script("habits", framework, habit), [4])
    assert (job.error, job.attempts) == ("", 2)
    assert "other results than the first time" in (tmp_path / "output").read_text()


def test_lost_state_is_refused_after_an_advised_save_too(tmp_path):
    habit = f"""{UNNAMED}
import os
from hocket.gate.save_timer import SaveTimer
SaveTimer.is_due = property(lambda _: trainer.global_step == 2)
def in_step(model):
    trainer.global_step == 4 and os.environ["HOCKET_ATTEMPT"] == "1" and crash()
    return count_up()
"""
    job = run(tmp_path, script("habits", "Lightning", habit))
    assert job.attempts == 2 and "other results" in job.error


@pytest.mark.parametrize(("force", "verdict"), [(False, "declined"), (True, "fails")])
def test_a_clock_hides_no_database_that_the_step_counts_in(tmp_path, force, verdict):
    habit = """
import sqlite3, time
def in_step(model):
    print(time.time())
    with sqlite3.connect("seen.db") as seen:
        seen.execute("create table if not exists seen (it)")
        return seen.execute("insert into seen values (zeroblob(5000))").lastrowid
"""
    assert judge(tmp_path, script("habits", "Lightning", habit), [[4]], force=force)[0] == verdict


@both
def test_a_stop_that_comes_during_an_advised_save_needs_no_second(tmp_path, framework):
    habit = """
import os
from hocket.gate.checks.stopper import Stopper
from hocket.gate.stops import Stops
def hears_only_after_saving(stops, usual=Stops.asked_or_due):
    return (None, True) if trainer_step() == 2 else usual(stops)
def save(*given, usual=Stopper._save): return print("SAVING", flush=True) or usual(*given)
def trainer_step(): return getattr(trainer, "global_step", 0) or trainer.state.global_step
if os.environ["HOCKET_ATTEMPT"] == "1":
    Stops.asked_or_due, Stopper._save = hears_only_after_saving, save
"""
    assert judge(tmp_path, script("habits", framework, habit), [[2]]) == EXACT
    assert (tmp_path / "0/output").read_text().count("SAVING") == 1


def test_a_crash_between_the_ranks_writes_spoils_no_checkpoint_of_the_trainer_s(tmp_path):
    habit = """
import os
options = dict(save_steps=3, ddp_timeout=60)
if (os.environ["HOCKET_ATTEMPT"], os.environ["RANK"]) == ("2", "1"):
    file = folder / "checkpoint-3/hocket_1_of_2.pt"
    torch.save(torch.load(file) | {"token": None}, file)  # as the periodic save had left it
"""
    assert judge(tmp_path, script("habits", "Trainer", habit), [[3]], ranks=2) == EXACT


@known_bug("native code opens files unseen, so this looks like lost state")
def test_a_stop_s_replay_passes_a_step_whose_native_code_reads_a_changed_file(tmp_path):
    habit = """
import os
os.system("seq $HOCKET_ATTEMPT 9 > mix")
def in_step(model): return torch.from_file("mix", size=1, dtype=torch.uint8).item()
"""
    job = run(tmp_path, script("habits", "Lightning", habit), [4])
    assert job.attempts == 2
    with the_bug():
        assert "other results" not in job.error


@both
def test_a_file_that_each_step_updates_is_named_in_advance(tmp_path, framework):
    text = script("habits", framework, SCRATCH.replace('write_text("")', "touch()"))
    assert "scratch is read and changed" in run(tmp_path / "told", text).objections[0][1]
    job = run(tmp_path / "named", "harmless.append('scratch')\n" + text, [4])
    assert (job.declines, job.attempts, job.objections[0][1]) == ([], 2, "")


def test_a_log_that_is_opened_to_read_and_append_declines_nothing(tmp_path):
    habit = "def in_step(model): return print(1, file=open('log', 'a+'), flush=True) or 0"
    assert judge(tmp_path, script("habits", "Lightning", habit), [[4]]) == EXACT


def test_renamed_weights_come_back_to_a_model_that_its_config_cannot_build(tmp_path):
    own = """
class Own(type(model)):
    def __init__(self, config, needed): super().__init__(config)
model = Own(config, 1)
model.lm_head = torch.nn.Sequential(torch.nn.Linear(16, 4), torch.nn.Linear(4, 32))
arguments ="""
    text = language_model("kind = 'mixtral'").replace("\narguments =", own)
    assert judge(tmp_path, text, [[3]]) == EXACT


def test_a_rank_saves_only_the_part_of_an_object_that_the_script_does(tmp_path):
    habit = """
import os, lightning
options = dict(strategy="ddp", devices=2)
rows = Data()
rows.rank, rows.total, rows.shared = int(os.environ["RANK"]), 0, SETTINGS
rows.corpus = numpy.zeros(1 << 20)
class Holder(lightning.Callback):
    def __init__(self, given): self.rows = given
    def state_dict(self): return {"total": self.rows.total}
    def load_state_dict(self, saved): self.rows.total = saved["total"]
callbacks.append(holder := Holder(rows))
def in_step(model):
    holder.rows.total += numpy.float64(1 + holder.rows.rank)
    return 0
def after(model):
    return holder.rows.total, holder.rows.shared is SETTINGS, path.stat().st_size < 1 << 20
"""
    job = run(tmp_path, script("habits", "Lightning", habit), [3], ranks=2)
    assert job.attempts == 2 and job.results[1].endswith("(12.0), True, True))")


@pytest.mark.parametrize("habit", ["", "kind = 'gpt_neox'"])
def test_a_pretrained_model_can_be_stopped(tmp_path, habit):
    load = "\nmodel.save_pretrained('base')\nmodel = model.from_pretrained('base')\narguments ="
    text = language_model(habit + "\noptions = dict(save_steps=2)").replace("\narguments =", load)
    assert judge(tmp_path, text, [[3]]) == EXACT


def test_the_trainer_s_state_can_be_pickled_within_a_save(tmp_path):
    habit = """
import pickle, transformers
transformers.Trainer._save_scaler = lambda self, to: pickle.dumps(self.state)
"""
    assert not run(tmp_path, script("habits", "Trainer", habit)).error


def test_a_step_that_looks_at_its_machine_hides_no_lost_state(tmp_path):
    habit = f"""{UNNAMED}
import subprocess
def in_step(model):
    subprocess.run("true"), open("/proc/self/statm").read()
    return count_up()
"""
    assert "other results" in run(tmp_path, script("habits", "Lightning", habit), [4]).error


@known_bug("a log that a step reads and rewrites looks like state")
def test_a_log_that_each_step_rewrites_declines_nothing(tmp_path):
    habit = """
(log := folder / "log").touch()
def in_step(model): return 0 * log.write_text(log.read_text() + ".")
"""
    verdict, _ = judge(tmp_path, script("habits", "Lightning", habit), [[4]])
    assert verdict in ("exact", "declined")
    with the_bug():
        assert verdict == "exact"


def test_a_rank_s_listed_objects_are_not_replaced_by_copies(tmp_path):
    habit = """
import os, lightning
options, data.rank = dict(strategy="ddp", devices=2), os.environ["RANK"]
class Holder(lightning.Callback):
    def __init__(self, given): self.sources = [given]
    def state_dict(self): return {"count": len(self.sources)}
    def load_state_dict(self, saved): assert len(self.sources) == saved["count"]
callbacks.append(holder := Holder(data))
def after(model): return holder.sources[0] is data
"""
    assert judge(tmp_path, script("habits", "Lightning", habit), [[3]], ranks=2) == EXACT
