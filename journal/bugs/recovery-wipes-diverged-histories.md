# A recovery wiped the documents of two diverged histories

**Found by** an independent tester of recoveries, on real processes.

**How it showed.** Two witnesses were restored from backups and acknowledged ten stores, at positions that the third had used for ten others. The recovery answered "not found" for 19 or 20 of them, and wiped most.

**Cause.** Each ledger took a version below its applied position that it did not list for obsolete.

**Fix.** A merge compares the request IDs and positions of the writes that both ledgers have applied. Terms would not do: a rollback can repeat one, and a snapshot drops them.
From the first difference on no outcome counts as known, and below it silence only withholds. Two histories can also differ in no write that both have applied, so the silence of a ledger
never ends a version that one lists which has applied as much. Holders are told to wipe nothing until the first run has merged the survivors that answer.

**Cost.** After a divergence, a store that one history refused or deleted can be served if its copy remains. A diverged survivor that is away during the first run protects nothing until it returns.

**Test.** `TestEveryPairOfDivergedLogsKeepsTheVersionsOfBoth`.
