# A holder with a hung disk made its protected documents unreadable

- **Found by:** Independent testing of the core, with a block device that stopped answering.
- **Symptom:** After about 100 reads, every read of that holder's documents was refused as overloaded, although each could be decoded.
- **Cause:** A read keeps its slot until the disk returns, and a client does not decode beside an overloaded holder.
- **Fix:** While a peer announces `hung_disk`, it refuses with `unreachable` instead of `overloaded`. Readers and encoders of any release then use other shards.
- **Cost:** None. Until the slots are full, each read still waits 5 s for that holder.
- **Test:** `TestReadDecodesBesideAHolderWhoseHungReadsFillItsSlots`.
