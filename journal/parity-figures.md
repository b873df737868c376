# The first figures of parity on real processes

## Method

Each row is one run of `custody bench` on four cores of a 32-core guest whose load average was 50 to 690. Two or three runs shared those cores, and the commits changed between them.
So the counts of lost and rebuilt documents hold, and the latencies and shares of answered reads are pessimistic. † marks an archive on a tmpfs, with the peers below the emulator's priority.

Three choices in the scenarios:

- **Reads are uniform.** With Zipf reads, the holders of a few documents decide the share that is answered.
- **A raid spares each group's majority.** A lost group needs `recover`, and its loss says nothing about the code.
- **The cost is compared within one run**, by switching parity off, in bytes a second. Bytes for each payload byte would hide any additional handoffs.

| Commit | Flags | Result |
|---|---|---|
| `f468e489` | `--scenario raid --peers 100 --groups 4 --objects 40000 --epoch 30s --duration 60s` | None lost. All reads answered. 6,765 documents rebuilt 78 s after the revocation. |
| `f468e489` | `--scenario parity-cost --peers 40 --groups 1 --objects 39000 --epoch 20s --writes 0 --warmup 60s` | 1.196 times the network bytes, and 2.027 times the stored ones |
| `47d43c8d` | `--scenario lone-puts --links home --epoch 10m --objects 2400 --writes 0.24 --reads 0 --warmup 25m` | 184 overwrites were protected after 169 s in the median, and 323 s at the p99. Awaited ones took 5.8 s, and at most 20 s. The load is 3% of a home's. |
| `2045b13a` † | `--scenario permanent-churn --peers 100 --witnesses 7 --groups 4 --objects 4000 --epoch 20s --churn 300 --duration 5m` | None lost; 99.2% of the reads |
| `47d43c8d` | `--scenario daily-cycle --peers 100 --groups 8 --objects 8000 --epoch 60s` | 97.5% of the reads. 601 of the 608 refusals were for lack of a majority of five witnesses. |
| `e1aab2f8` † | The same with `--peers 60 --witnesses 7 --groups 4 --objects 4000` | 94.9%. Over 99.9% until the load average rose to 690. |
| `2045b13a` † | The same with `--peers 100` | 99.49%. 111 of the 124 refusals fell into two minutes. 15 duplicates in the audit. |
| `2045b13a` † | `--scenario night --peers 100 --witnesses 7 --groups 4 --objects 4000 --epoch 40s` | 99.97%; 14 duplicates in the audit |
| `52ad03da` † | The same with `--epoch 30s --duration 3m`, once obsolete parity no longer counted as a duplicate | 99.97%, and no violation |
| `f468e489` | `--scenario night --links home --duration 4m` | 92.0%, decoded reads 2.3 times as slow, and 49 documents late. 32% of the packets were late. |
| `2a9f1918` † | `--scenario night --links home --epoch 30s --objects 2000 --duration 3m` | 97.7%, 2.2 times as slow, and none late. Only 57% of the writes ended within 6 s. |
| `2a9f1918` † | The same with `--links mixed --sizes 4k --objects 4000` | 91.8%, 2.5 times as slow, and none late. 34 first read-backs found no majority. |
| `2045b13a` † | `--scenario split --links home --epoch 30s --objects 2000` | None late or rebuilt. The spare copies were gone 47 s after the heal. |
| `2a9f1918` † | The same with `--links mixed --objects 1500` | None late or rebuilt, but one derivation was still pending 5 minutes after the heal. |
| `2045b13a` † | The same with `--parity off` | The spare copies were gone after 5.5 s. |

## What the runs showed

- **A learner waited for its parity**, which leaves after all documents. In the first night on home links a group therefore had no new voter for 5 minutes. A learner no longer waits for it.
- **The longest stripes were encoded first**, so after an import 79% of the documents were still unprotected when three quarters of the parity existed. Short stripes now go first.
- **A slow load leaves large stripes nearly empty.** 500 lognormal documents a group that arrived over 3 minutes stored 3.7 to 5.2 times their bytes, and 2,000 stored 2.5 times. On `mixed` links such a load was not protected in time for a night.
- Those slow loads had starved processors. With free ones, 400 MB took 20 s with parity, 28 s without, and 29 s with `c229af4`.
- On `mixed` links the benchmark's administrator reached only 17 or 18 of the 24 peers, before the split too, and also without parity. [The cause](home-links-with-parity.md) was a dead splice.

## Two of them again

**`daily-cycle`**, on disk, with `--peers 100 --witnesses 7 --groups 4 --objects 20000 --epoch 60s --reads 100 --writes 1`: 20 of 49,000 reads were refused, none for lack of a majority, and the audit was clean. 8 of 489 writes were refused, and the one that the report shows waited for a fill.
No code was changed for it. The one refused read that the report shows was of a document without a stripe. With the default 3,000 reads a second, four cores were saturated, and I stopped that run.
With `--objects 4000 --reads 100` and the default 30 writes a second, it answered **93.3%**. 2,240 refusals were for lack of a majority, which one group lacked at samples from 270 to 415 s. I did not trace why repair fell behind; a test run shared the cores until about 190 s.
The other 1,003 were of absent holders. 731 documents had no protection at the end, so at that turnover many sleep before they have a stripe.

**Small groups**, in the simulator: one group, 24 peers, lognormal documents that arrive singly over 3 epochs. The bound packs them sorted by size, ignoring classes.

| Documents | Stored over their bytes, 3 epochs after the load | From 12 epochs on | Bound |
|---|---|---|---|
| 100 | 4.67; 6.00 | 2.55; 4.17 | 2.41; 3.71 |
| 500 | 3.23; 3.25 | 2.24; 2.58 | 2.18; 2.43 |
| 2,000 | 2.67 | 2.22 | 2.08 |

So restriping works, and the earlier figures fit the time before it. What remains is the largest document, whose stripe has eight rows of its length however it is packed.

## Further runs with parity

- With 4,000 documents and 30 writes a second, `daily-cycle` answered **99.2%**: sleepers take unprotected versions along. Its 10-minute day also [costs a group its majority](early-stripes.md#the-daily-cycle) in two of five runs, by a model; one such run had 93.3%.
- Small archives do worse. Among 24 homes at full load a night left 99.6% of the reads answered, and 85% of the writes within 6 s. One on `mixed` links left 91.8% of the reads. Groups of 500 to 2,000 lognormal documents stored 2.5 to 5.2 times their bytes after a slow load. In the simulator, restriping brings that to 2.2 to 2.6 within 12 epochs.
- Neither a night at a home's full load nor a split on `mixed` links made a document late on a peer that reached its group. The split's spare copies were gone after 36 s.
- An import of a home's full load took **16 epochs** of 30 s to protect its largest stripe. At 83% of the goodput, **nothing was protected** after two epochs.
