# Evidence of a deposit

Nothing showed a third party who had deposited what. Each version needed a signed SHA-256 and time, under three limits: a witness was already above its 450 bytes
for a document, a bulk load could not slow much, and clients of `c229af4` had to keep reading new documents.

## Where it is stored

| Option | Cost | Result |
|---|---|---|
| In the record's attributes | About 500 bytes on each witness | Rejected: it doubles their memory. |
| In the object's header | `c229af4` expects a wrapped key of a fixed size there | Rejected: evidence would start only after `upgrade finalize`, and earlier clients could not read. |
| Only the signer's ID, with certificates in the directory | Saves 260 bytes | Rejected: the directory would have to keep every certificate for ever, and a recovered disk would not be self-contained. |
| **A trailer after the body** | A second request for the evidence alone, above about 96 KiB | Chosen. `c229af4` never requests it. A whole read receives it on its open request. |

A holder could strip a trailer, and the version would then look like an old one. An empty attribute therefore announces it. That is the smallest field that `c229af4` skips:
3 bytes. With attributes of 52 instead of 49 bytes, `TestBytesPerProtectedDocument` has 407 instead of 404 bytes on the heap. The density tests still use 49, because they bound the ledger's own overhead.

The trailer has 382 bytes for a lone store and 510 in a full batch: 106 of digest, time and signature, up to 128 of path, 260 of certificate, and 16 of AES-SIV.
The certificate has 416 bytes in DER. DEFLATE with the authority's certificate as its dictionary removes the issuer and the boilerplate; most of the rest is its key, signature and serial number.

## One signature for 16 documents

Ed25519 takes 34 µs, SHA-256 of 4 KiB 3.1 µs, and sealing the trailer 2.6 µs. Method: `custody bench --peers 12 --groups 16 --objects 200000 --epoch 1h --phases load`,
client and peers on four cores of a shared machine, four alternating rounds. CPU is user and system time of all processes, including their start.

| Build | Objects/s | CPU-seconds |
|---|---|---|
| Without evidence | 19,700 (19,400–20,400) | 38.2 (37.9–38.7) |
| A signature for each document | 15,300 (14,800–16,400) | 49.8 (48.2–51.9) |
| **A Merkle root for 16** | 18,300 (17,800–19,200) | 41.7 (40.9–42.8) |

The batch leaves 17 µs a document. 7.8 of those are the three figures above. The rest was not profiled; the objects are 12% longer, and parity encodes them too.
A tree of 256 would save another 2 µs, and add 128 bytes to each object. The root is signed when a batch leaves, so a document waits for no other.
Concurrent single stores sign separately, beside a round trip and an fsync.

## What counts as valid

- The signed time is not `ModifiedAt`, which a caller may choose and a retry renews. It is not compared with the certificate's expiry: a thief of a key can backdate anyway,
  and a skewed clock would invalidate an honest deposit for good.
- A writer can put other bytes under a genuine signature, so only a read of every byte yields "valid". `stat` names an uncompared digest `claimed_sha256`.
- `verify` used to check chunks in any order, which yields no SHA-256. It now reads in order, and only after a failure checks the others in parallel.
  Absent holders therefore cost two timeouts. Not waiting in the first pass would save one, but any restarting holder would then cause a second download of the rest.
  The first attempt named only the unread rest of a damaged chunk; `TestLostChunkLeavesTheOtherRangesReadable` found that.
- An attestation is signed in its parsed form, so line ends and indentation do not matter. Go's decoder takes the last of two equal keys, while a person reads the first,
  so the tokens of each line must equal those of the signed form. A respelled time or name is refused.
- `check-attestation` requires the fingerprint. With an optional one, a forged archive would print "valid".
- A bag is checked in a pass of its own, so that nothing of an invalid one is stored under a hold. Its files are therefore read twice.
