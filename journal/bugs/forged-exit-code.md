# A forged `$?` made traps delete a sound save

An independent tester found it in [a fix](traps-around-a-stopped-trainer.md) that was never released. To keep traps from publishing half a
model, the tracer changed a `$?` of 0 to 143. So `trap '[ $? = 0 ] || rm -rf scratch' EXIT` deleted the checkpoint at a stop, and
`trap '[ $? = 0 ] && cp -r scratch kept; exit' TERM` made no copy.

The same fix kept `out=$(train)` from assigning. A test written while mending this showed that `trap 'cp -r $out kept; exit' TERM` then lost its copy.

Both are undone, and traps see what bash gives them. To forge only for `EXIT` would still delete the checkpoint. The cost: the older bugs are open again.

Test: `test_a_trap_keeps_the_save` in `tests/agent/shim/test_trap_watch.py`.

**Since then.** [One procedure for every end](../one-procedure-for-every-end.md) replaced this design in 5a53f0d9, which removed `test_trap_watch.py`.
