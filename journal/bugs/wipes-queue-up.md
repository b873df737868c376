# After a bulk delete on a hard disk, an evacuation waited for a queue of wipes

- **Found by:** An independent tester of the core, on real processes with an fsync of 30 ms.
- **Symptom:** 10 s after 2,400 deletes, 1,300 of those documents were still readable. `danger --wait` took 85 s instead of 4.
- **Cause:** Each delete or overwrite started its own wipe. A wipe of part of a batch makes two fsyncs under one mutex, so only 14 ended each second, and the wipes of handoffs queued behind them.
- **Fix:** All wipes that arrive during one pass over the label file share the next, whatever their groups. A failed pass is bisected, so a bad page fails only its own wipe.
- **Rejected:** Merging in the holder, whose `Store.Wipe` takes one group. The queue would still have had an element for each group.
- **Cost:** The fsync of a whole batch's wipe is now under that mutex too.
- **Test:** `TestWaitingWipesShareTheirWrites`, `TestUnwritablePageFailsOnlyItsOwnWipe`.
