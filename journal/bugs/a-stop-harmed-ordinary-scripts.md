# Saving more at a stop harmed ordinary scripts

**How it showed.** An independent tester of [that fix](state-that-a-stop-did-not-see.md) found it, before any release. Under
Lightning and the Trainer, these scripts had run and resumed rightly without it.

| a script that | what happened | the fix |
| --- | --- | --- |
| imports a function of Cython's, such as `default_rng`, or holds over 16 million `uint16` tokens | It crashed at its start, in the survey. | Expect less of `__module__`, and sample by a view. |
| asks a model of `transformers` for its hidden states | The library's flag was restored without its hooks, so there were none. | Leave that flag alone. |
| adds a hook or opens a file once, behind a flag | The flag was restored alone: other weights, or a crash. | Refuse such a flag by name, unless loading a batch sets it again. |
| counts in a dictionary of settings | The last attempt's folders and settings came back, or one odd entry had it refused. | Save the changed entries alone (`gate/settings.py`). |
| prints once, opens a log or a writer late, or notes the time | It was refused. | Save global flags as others, and dates, paths and devices. Leave what was opened once. |
| caches its rows, under the Trainer | It was refused. | Refuse only if loading overwrites an entry. |
| seeds its dataset's generator, under the Trainer | Every seed gave the same data. | Seed each batch by the generator's first state too. |
| sets `restore_callback_states_from_checkpoint` | The Trainer made our callback anew, without `trusted`. | Keep our state under the name `hocket`, and read the old one too. |
| caches arrays | A stop wrote three times their size. | Write arrays as bytes, and once if they have not changed since the epoch began. |

**What it cost.** A global flag that stands for something unseen, such as a library's `init()`, is restored where it was refused.
A flag beside a file that a model or a callback opens late is still refused, until it is `trusted`. A cache is still copied in
each epoch, and saved. With `restore_callback_states_from_checkpoint` the Trainer warns that it knows no callback `hocket`.

**What was left.** [What a step sets for one attempt](temporary-folder-comes-back.md) was given to the next.

**The test.** `tests/gate/test_scripts_that_set_up_late.py`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_scripts_that_set_up_late.py`.
