# After a bulk write, obsolete copies stayed for up to 10 minutes

**Found by** a reading of the code.

**How it showed.** A holder that was cut off during an overwrite kept the old copy after it had reconnected, until its own sweep or the batch's next handoff.

**Cause.** The list of unconfirmed wipes has 4,096 entries, and the leader notifies only those that are in it.

**Fix.** Each replica remembers whose entries it has dropped. The leader asks up to 16 of those holders every 5 s to check all their copies of the group, until they answer or 15 minutes have passed.
That state is not replicated, so the log and the snapshot are unchanged. A leader that has restarted from a snapshot since lacks it, and the holder's sweep then applies as before.

**Cost.** During a bulk write, a holder may check all its copies of the group every 5 s.

**Test.** `TestHolderWipesWhatABulkWriteDisplacedFromTheList`, with and without a change of leader.
