# Large documents

Testimony is filmed, and an object had at most 256 MiB. A larger object was no option: it moves in one stream from one uplink, a lone one needs 11 parity objects
of its size, and one bad sector loses all of it. So a large document is a manifest and chunks, which are ordinary objects of its group. [The rules](../docs/large-documents.md#rules) are L1 to L5.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does the ledger link a manifest to its chunks? | A field of the record, which costs every record memory, and needs a place in snapshots, merge pages and labels. A plaintext prefix of the sealed attributes. | The prefix. Snapshots and merges carry it unchanged, and the header has it, so `Describe` restores it after the loss of every witness. |
| Where is a chunk's key? | In the manifest, which would erase all chunks with it. In each chunk's header. | In the header. A chunk is then read, decoded, checked and kept by the existing code, and resuming needs no local secret. |
| What does a delete do if E5 blocks some chunks? | Refuse it, as for a small document. Release them. | Release. An overwrite would otherwise fail after 64 GiB, for as long as the parity of thousands of shared stripes takes. |
| Whose clock ends an upload? | The entry's time, which compares two leaders' clocks. A timer of the leader, which each election restarts. A sum in the ledger. | The sum, as for missing holders. The client states the timeout, so a pipe, which cannot resume, gets an hour instead of a day. |
| How does a transfer resume? | A state file. Comparing keyed hashes with the chunk records, or with the manifest. | Hashes. They also cover a changed file, an overwritten document and a partial file after a power failure. The price is one local read. |
| From which size? | 256 MiB, 64 MiB, or one batch of 16 MiB. | 64 MiB. A stream of unknown size is spooled up to there and encrypted twice. Below it, `stat` and `history` still describe one holder. |

**Chunks have 4 MiB.** The largest document then has 16,384 of the 65,536 indexes, which leaves room for 10,000 uneven parts and for retries. Its manifest has 229 KB. No other size was measured.

**Multipart uploads read their parts back.** MD5 and the fingerprint need the bytes in order, and parts arrive ten at a time. A hash over the parts' hashes would have made `import`,
the attribute file and a depositor's comparison depend on how a document was uploaded. Making a part wait for its turn fails when the client's timeout is shorter than nine parts.
So the gateway follows the consecutive parts in the background. That costs one more read, and keeps every attribute true for every document.

**The fair load** multiplied one group's bytes by the number of groups. A group now counts its chunks once, and a holder takes the mean of its load sample if that is higher.

## One reader on home links

256 MiB from 24 homes, in Mbit/s, with one archive for each row. An uplink has 20, the target is 60, and the reader's downlink of 100 carries about 93.

| Chunks at a time | Read-ahead | While parity is computed | Once it is protected |
|---|---|---|---|
| 8 | 8 | 53, 61, 36 | 51, 59, 60 |
| 8 | 16 | 72, 70, 57 | 64, 72, 74 |
| 12 | 16 | 67, 69, 56 | 83, 81, 74 |

I expected eight uplinks to fill the downlink. But bytes leave in order, so with eight buffers the slowest of eight holders sets the pace. The read-ahead alone gained a fifth, and four more streams a tenth.
The third read of each archive is the slowest, and misses the target. It is probably the one beside the dispersal of the rows; no trace has confirmed that.
A run lasts about 27 s, so its start and its last chunks, which cannot use many uplinks, are a part of the remaining gap.

## Loopback

[performance.md](../docs/performance.md#large-documents) has the figures. One stream is bounded by MD5, which is serial. On four cores the bound is the processor instead: a multipart PUT hashes
each byte for the part's ETag, the chunk's fingerprint and its digest, twice more on the holder, and twice after the read back, while the peers compute its parity. No profile was taken.

An idle archive stored 1 GiB with 33 stripes, in 2.04 times its bytes. Under a kill every 9 s, with an epoch of a minute on saturated cores, 8 GiB reached 3.3 times its bytes on the disks.

## Clients of `c229af4`

They call a manifest corrupt and advise `rm --object-id`, which works. Their `GroupRequest` has one field fewer, so witnesses can refuse them. Refusing them in every finalized archive would have stopped clients that work.
The first attempt checked only at the witness that the client reaches, and the real binary still read the manifest: a follower that has not applied the commit forwards the request, and encodes it with the new field. The mark now travels with the request.

## Two faults that a tester found

A `put` whose pipe had stalled replaced a protected version although the holder of one of its chunks had been revoked 90 s earlier: the ledger checked only the chunk's damage. A small store is durable at its commit, but an upload lasts hours.
The ledger now uses its marks of lost holders too. Marks come late, and only with parity, so the client also confirms each unprotected chunk just before the manifest. It cannot send such a chunk again from a pipe, so it refuses.

After `--accept-stale --accept-loss`, a chunk on a sleeping peer counted as lost, because the group confirmed absences. That consent is about names. A manifest proves that its chunk has existed, so it now stays unrecovered until the recovery has finished.

The same tester saw `export` call a document lost whose holder was revoked and whose shards were on sleeping peers. The witnesses now say whether a stripe would decode if every peer returned that is not retired, as `recover` already asked, and such a document is unreachable.

## The gateway's memory

With the aws CLI and 1.5 GiB, the peak was 311 MB, at the end of the upload; one run. A soft limit of 192 MiB gave 215 MB, so a third was garbage. A fixed limit would make a listing of 2 million keys collect without a pause, so it follows the live heap after each collection.
A lower `GOGC` would also shrink the small heap of a gateway that serves small requests, and collect more often there.

## Random seeds

`TestChunkSeeds` found no removal of a chunk in use. It found that the object ID zero served as "none" in the search for orphans, which only the simulator has, and that a recovery without a ledger can adopt a discarded chunk of a published upload.
That one stays: the ledger has the count of a manifest's chunks, and not their indexes. Its seeds also reach a merge after which any ended version is only withheld. The oracle does not model that. It skipped the rule for this family until no tested seed reached the case any more; a new seed may.
