# The scope of a credential

## Problem

A researcher who was invited for one collection read all buckets, and kept the only key after the revocation. [The keys](collection-keys.md) existed, but nothing created, delivered or enforced them.

## Choices

| Question | Rejected | Chosen, and why |
|---|---|---|
| Where the scope is | A claim of the certificate: an earlier release ignores claims, and would serve everything | The role's text in the subject, which an earlier release refuses |
| Where it is enforced | Each handler | `protocol.Authorize`, with one case for each message. A message without a case is denied, and `RestrictReply` edits what a group answers. Writing the test found one bypass: a proxied `Locate` was sent in the peer's name. |
| A profile without collections | Access to the ciphertext, as before | None, so that an old writer cannot delete a collection by object ID |
| A store into a same-named bucket | A check in the client, which a stale or older client lacks | Each ledger has the collection's name as the archive's key seals it, and refuses that prefix at the preparation and the commit. Views carry those names, so "not found" becomes "denied" without a round trip. |
| Allocation of the ID | Orders alone: two administrators can choose one ID. A hash of the name: 15 bits collide among 200 names with a chance of 45%. | Group 0 allocates, every group confirms, and only then an order tells the clients |
| Parity | Stripes within one collection: 5,000 documents in 1,024 groups would leave most stripes nearly empty | Stripes mix. A member outside the scope appears as an alias of its stripe and slot, without ID, digest, size or key. Columns are granted only for a stripe with a member in the scope. |
| A repeated import by a depositor | Showing it the record: it has the attributes key, and names can be guessed | 8 clear bytes in the attributes, a keyed hash of contents and metadata. Witnesses learn from them that an overwrite changed nothing. |
| Where the keys are | Random keys in the administrator's profile: each creation outdates every backup. Wrapped under the order key: a revoked administrator opens later generations. | Derived from the CA key and the sealing key. Whoever has both could issue any certificate anyway. |
| Delivery of keys | Wrapping to the certificate's Ed25519 key: every disk keeps the grants, and that would undo the hybrid KEM | A symmetric key from the credential's private key, which the register has sealed under the root key. No existing profile changes. |
| Two names with one ID | Ignoring 64 bits: 100 million documents collide with a chance of 3 in 10,000 | The ledger refuses the second name, and read, stat and delete compare the sealed name |

## What a scoped credential still learns

The holders of the other shards of its stripes, the stripe's length, the archive's settings, and whether a group is recovering.
