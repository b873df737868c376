# A burst of large stores hung a disk whose rate was outdated

- **Found by:** The simulator. The test of an import to slow disks passed only with its own schedule, and failed in 5 of 6 whose start was shifted by under a second.
- **Symptom:** In the first 30 s after every disk had slowed to 1 MB/s, 4 to 37 stores failed, and peers announced a hung disk.
- **Cause:** Concurrent searches chose the same receiver, whose meter still had the earlier rate. It accepted five batches of 4 to 5 MB within 70 ms.
- **Fix:** Within 2 s, a receiver accepts one store of 2 MiB or more beyond 3 MiB, or beyond twice what its disk has recently written. The limit therefore grows with each completed sync.
- **Cost:** At the start of a load, a further large store to the same receiver is refused as busy, and repeated. That was not timed on real disks.
- **Test:** `TestImportToSlowDisksSucceedsAndYieldsToAnEvacuation`, also in those six schedules.
- **Regression:** The first version refused even a second store of 2 MiB, so the fullest of 8 slow peers got up to 10 of 40 documents instead of 5. `TestConcurrentStoresDoNotOverloadOneSlowPeer` caught that. With the 3 MiB, 60 seeds have 5 or 6. Only the test's own schedule was repeated with it.
- **Side effect:** With 4 MiB, the `mixed` case of `TestClassesAndParityMakeNoDocumentLateOnHomeLinks` held a document for 94 s; its limit is 90. It also failed once before this rule, so it depends on its schedule. [The cause was in the simulator](simulated-derivations-overloaded-uplinks.md).
