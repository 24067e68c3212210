# A module that stepped its bare optimizer never saved

**How it showed.** Under manual optimization with `use_pl_optimizer=False`, a job trained on through its save limit, was killed,
and had no checkpoint. An independent tester of the clients found it.

**The cause.** The callback asked whether to save only after `global_step` had changed, and only Lightning's wrapper of an
optimizer counts that.

**The fix.** While Lightning has counted no step, the callback counts those of PyTorch's optimizers itself. The first fix [asked
after each batch](stop-between-two-steps.md).

**Still open:** a module that changes its weights with no optimizer's step never saves, since nothing shows where its step ends. Its test is expected to fail.

**The test.** `tests/gate/test_lightning_habits.py`: `test_a_module_that_steps_its_bare_optimizers_is_stopped`.

**Since then.** [Two checks](../two-checks-for-frameworks.md) replaced this design in f788d1ca, which removed `test_lightning_habits.py`.
