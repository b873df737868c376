# With `parity=off`, deletes and releases took the shards of absent documents

- **Found by:** A review of the ledger's guard.
- **Symptom:** The leader kept the stripe of a document whose holder was gone, in order to rebuild it. Deletes of its other members, or releases of its rows, could meanwhile make it undecodable.
- **Cause:** [The policy `IsOff`](parity-off-blocks-deletes.md) skipped the guard for all members.
- **Fix:** It exempts only the available ones. The others must stay decodable, whether or not their holder returns.
- **Cost:** No fill runs with parity off, so such a delete is refused until that document is rebuilt or its holder returns. The error names the absent holders.
- **Test:** `TestParityOffKeepsTheShardsOfUnavailableMembers`.
