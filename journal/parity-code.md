# Parity across documents: the code and its format

## Problem

With one copy, a holder that never returns takes its documents along: 35% of the archive in a year if 5% of the peers vanish each hour and 0.1% of those
never return. A second copy is forbidden, because it is what a raid would find.

## Parity across documents, not shares of each

| | 16 shares of each document, as in Tahoe-LAFS | Parity over up to 8 whole documents |
|---|---|---|
| Records and handoffs for each document | 16 | 1, and 1 parity object that can rotate more slowly |
| Ordinary read | 8 holders | 1 holder, as before |
| Store, handoff, recovery | All rewritten; "exactly one holder" loses its meaning | Unchanged |
| Delete | Wipes the shares | Must also make old parity useless, and must not weaken the other members |

The second was chosen. Its price is the last row, which the member keys and the rules in [parity-models.md](parity-models.md) pay. Neither design was built twice; the table is arithmetic.

## Decisions in `internal/parity`

- **Every slot has a parity row.** The matrix has k columns and 16 Cauchy rows, so a slot whose document is away or deleted can take a parity object
  without a new encoding. A fixed matrix of 16 columns with zeros for the unused ones would have doubled the multiplications.
- **A column is encrypted under its own key, padding included.** Otherwise each parity row is a multiple of the longest member wherever the others have ended.
  `TestNoShardIsAMultipleOfAMember` checks all 256 factors. AES-CTR is seekable, so a range read decodes only its range.
- **A filler is a member of size 0.** It needs no code of its own. Its key has to stay in the ledger until the first parity has committed. If each encoder drew its own,
  a repeated encoding would produce rows that disagree with those of an interrupted one, although each has a valid digest.
- **A filler's slot needs a parity object too**, once its key is erased. A stripe of one document therefore needs 11 parity objects to survive the loss of 8 shards.
  With 8 it survives 5. The codec permits either.
- **One type, `Deriver`, does encoding, fill, rebuild and audit.** It checks each source, each member with a key and each output that has a recorded digest,
  and names a wrong source. It also checks that padding decrypts to zeros: no digest covers the padding, but a longer member decodes from it.
- **One matrix product for each block.** The library's `Reconstruct` would invert a matrix for each block, or cache inverses without a bound.
  Reconstructing unit vectors once yields the coefficients from any sources to any targets, which `WithCustomMatrix` then applies. The package has no arithmetic of its own.
- **The format is tested against an independent computation**, not against the library, whose Cauchy matrix is now a stored format.

## Cost

`go test ./internal/parity -bench . -cpu 1`, once, on a loaded 2.8 GHz Xeon. Nothing has been tuned.

| Size of each of 8 members | Encoding 8 rows, with 16 digests | Decoding one member |
|---|---|---|
| 4 KiB | 150 µs | 57 µs |
| 200 KB | 5.0 ms, or 317 MB/s of documents | 0.55 ms |
| 4 MiB | 104 ms | 12 ms |

At first each stripe allocated its blocks and built its product anew, which was 97 kB and 232 allocations for the smallest one. [parity-encoder.md](parity-encoder.md) has the present figures.
