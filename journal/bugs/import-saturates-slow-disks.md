# An import saturated slow disks, and starved an evacuation

- **Found by:** Independent testing of overload.
- **Symptom:** On 12 disks of 1 MB/s, an import of 1 MB files stored 91 to 144 of them in 200 s, and 51 to 128 failed. Groups lost their majorities, and a peer in danger needed 137 s or more to empty.
- **Cause:** A receiver refused an evacuation while its disk's queue exceeded 3 s, but never a store or the derivation of its parity. Both were cancelled after waiting for the disk, which wrote their bytes anyway, and were then repeated.
- **Fix:** [The admission](../disk-admission.md) also refuses stores and their first parity from 256 KiB, and both yield to an evacuation. A refusal restarts the client's timeout.
- **Cost:** A store to busy disks can take five times its timeout before it fails, and each of its retries costs the group an entry. A client of the first release retries for only one timeout. New documents wait longer for their parity during an evacuation on slow disks.
- **Test:** `TestImportToSlowDisksSucceedsAndYieldsToAnEvacuation`, `TestLargeStoresYieldToEvacuationsButNotToEachOtherOnAFastDisk`
