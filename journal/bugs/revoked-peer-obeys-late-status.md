# A peer that knew of its revocation wiped on a late answer of revoked witnesses

**Found by** the simulator, in seed 2061 of `TestRevocationSeeds`.

**How it showed.** Revoked witnesses finished a store, and called the previous copy obsolete. Its holder learned of its own revocation while that answer was in flight, and then wiped the only copy of the version that the rebuilt group records.

**Cause.** A revoked peer asks only through unrevoked proxies, but it still accepted the answers to its earlier requests.

**Fix.** The router discards the answer to a request that was sent before the revocation was known. A holder that knows nothing yet [can still wipe](revoked-witnesses-answer.md).

**Cost.** Those requests are repeated.

**Test.** `TestRevokedPeerIgnoresALateCopyStatusOfItsFormerWitnesses`.
