# Planning stripes and repairs

The leader of a group decides which parity is computed. `core/repairplan` is the pure policy, and `core/witness/parity_*.go` feeds it and runs its plans.
The requirements pull apart: at most 2.1 times the documents' bytes, protection within minutes, no late document in a split, and no cost while nothing happens.

## Packing

A stripe costs 8 times its largest member, and takes one document of each class. Sorting by size and placing each document in the first stripe that lacks its class
does well, because only 8 of 16 classes are needed. Sizes within 3% count as equal, and are then taken batch after batch, so 1,024 equal documents come from at most 16 batches.

Stored bytes over the documents', for 39,000 lognormal sizes (σ = 1.5), after restriping, in `TestStoredBytesAfterRestriping`:

| Option | All at once | 100 at a time |
|---|---|---|
| Sizes within 6%; replace each connected set of old and new stripes that saves a tenth | 2.106 | 2.161 |
| Sizes within 3%; replace the longest run of short stripes that saves a tenth | 2.099 | 2.077 |

**The connected sets failed** because they nearly always formed one set, whose bytes were those of the group's few largest documents. Those have no equals, so nothing could be saved there,
and the rest stayed wasteful. Each attempt now omits twice as many of the longest stripes. That also needs no union-find, and rewrites at most ten times the bytes that it saves.

Over 40 groups the mean is 2.086, and the range 2.069 to 2.124. Four groups exceed 2.1: one document of 100 MB alone costs a tenth. A group of 300 documents has 2.2 (σ = 1).
A slow import pays for restriping with reads: 5.5 times its bytes at 100 documents a plan, and 11.6 times at 10.

The first version encoded full stripes during a load. That made a load of 400,000 small documents take 58 to 64 s instead of 23 s on four cores. With every document waiting until stores pause,
or for half an epoch, it takes 27 s. It also started the longest stripes first, so that on home links 95% of the waiting documents were still unprotected when most parity bytes existed. Short stripes now lead.

That order exposed a livelock on real peers. When the budget allowed one stripe for each plan, every plan began with the short leftover of its packing, which was wasteful and so joined the next plan too.
A compaction now leaves alone the stripes that it has created, so each document moves at most once in it.

## No index of the work

The ledger caches each stripe's health, and counts its changes. A plan reads the cached health of all stripes, and the shards of the unhealthy ones, only after a change.
Planning a compaction of 4,900 stripes takes 12 ms, and packing 16,384 documents 11 ms. The pause between plans grows with the group, so queues of due stripes, which a new leader would have to rebuild, were not needed.

## The budget

A token bucket with a capacity of one epoch's budget allows twice that in one epoch. So each derivation instead delays the next, and the rate leaves room for one derivation: it is 16% an epoch in a small group, and nearly 20% in one of 39,000 documents.
The floor is 32 KiB/s for each peer. A fixed floor for each group, such as 16 MiB, would be 11 Mbit/s for each of 20 peers with 1,024 groups.

Stripes with at most three spare shards are **not** exempt. In a 60/40 split 83% of the stripes are such, so the budget would bound nothing. They go first, and loaded encoders accept them.

With 60 simulated peers, repair read 0.8 to 1.1 times the documents' bytes in eight epochs of a split, and 1.1 to 1.5 times in a night of a third of the peers.
Absences of 5% of the peers at a time cost 1 to 2% an epoch. Filling at the first missing slot cost 12%.

**The budget does not save every stripe of every night.** When 20 of 55 holders fell asleep within six epochs, 30 of 32 nights left every document readable, and the other two left 5 and 25 of 256 unreadable until morning: 0.37% on average.
In the worst, 12 peers left within 3 epochs, and 25 of 32 stripes were due at once, of which the budget fills 5 an epoch. I had expected no such night, and the first version of the test asserted that.

One backoff for all new stripes was wrong: a document whose parity fitted no peer lengthened it to an epoch, and small documents were then refused for lack of space.
An oversized stripe now backs off alone.

## Deletes beside a dead holder

The ledger first let a write pass if it left two spare shards. On 14 real peers, one destroyed holder and a bulk delete two seconds later then lost other documents for good:
that holder had four shards of a stripe, and nobody had noticed its death. The margin is now the shards on the two fullest holders.

Among a dozen peers that is the whole margin, so no write could pass. A write therefore also passes once its own slot has a parity object, which the leader computes on the first refusal,
and for all members on the second. That fill may use the space that parity leaves to documents. Before, the seventh delete from a stripe failed in an archive that was 88% full.

The release of parity in a full archive had the same flaw. A margin cannot fix that, because parity must be able to yield all its space. The leader instead pings the holders of the remaining shards first.

## Missing holders

Pinging every holder would cost a handshake for each holder and group. Holders already ask their groups about their copies, so the leader takes any request as a heartbeat, and pings only the silent, late, listed and reported ones.
A failed ping alone marked holders when only the leader's links were cut, so a follower must fail too.

With the directory's reports suppressed, 20 holders of parity were marked after 15 minutes on average and 19 at most. A report of the directory or a reader takes under 90 s.

Counting late holders against all holders hid an overload, because holders of parity alone are never late. The share is now that of the holders of documents.

## Losses of the shipped code

`go test ./test/simulator -run LossesUnderChurn -churn-seed-count 20 -v` replaces one of 50 holders at random intervals for 10 minutes, at a 20 s epoch. The model gets the measured detection delay, about 20 s.

| Mean interval | Lost of 1,280 | Model |
|---|---|---|
| 7 s | 0 | 2.2 |
| 5 s | 13 | 9.8 |
| 4 s | 51 | 28.2 |
| 3 s | 157 | 104.2 |

The losses follow the model over a factor of 50, and are about 1.5 times as high. Two omissions of the model probably explain that; neither was measured by itself.
A document whose slot has been filled is lost with its stripe although its slot is not missing, and the other members of a lost stripe are unprotected until they are restriped.

For 5% permanent departures an hour and a delay of 16 minutes, which is that without any help from the directory, the model gives 3.0e-5 a year at 100 peers and 1.0e-5 at 12,000. Twice that is still below 1e-4.
