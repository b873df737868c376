# Epoch keys, rejected

**Problem.** A raid should find as little as possible, and a wipe on flash cannot be trusted to erase.

**Option A: epoch keys.** Encrypt each copy under a key that only the custody log keeps. A seized holder decrypts nothing, and
dropping the key from the log is the wipe. This was the first draft of the design. It was dropped before any code, for these reasons:

- It adds a way to lose data. A receiver stores a transfer under key K1 and its commit is delayed; the sender retries and the
  receiver stores it under K2; the first commit lands; the sender wipes. A model check of that draft found this in 9 steps with no crash.
- The log becomes part of the object. A lost witness group destroys about 39,000 objects whose holders are healthy.
- The wipe is no more real than before. The key sits in append-only logs on five other disks, some of them offline or seized.
- Witnesses must hold no data, and the object must be durable before the record is made.

**Option B, chosen: a local key per copy.** Documents are already sealed by the client. The holder adds a random key per copy, writes it
last and overwrites it first. That does not protect a seized holder's current copies, but it shortens the time with two readable copies
from the length of the stream to a few round trips, and it lets one object of a batch be wiped with one small write. The labels on the
holders' disks are then enough to rebuild a group.

Two rules from the counterexample stay: a receiver never replaces a finished copy, and never discards one at start-up.
