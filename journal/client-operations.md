# Client operations as state machines

## Problem

The simulator had its own read, store and delete, and its own read handler, so no seed ran the shipped retry logic.
A read in the Go package passed through seven nested retry loops, several of which started a new 30 s timeout.

## Options

| Option | Result |
|---|---|
| Run the blocking client in the simulator under `testing/synctest` | Not built. The order of goroutines is not a function of the seed. |
| State machines in the event loop, with a goroutine for each exchange | Used for stores, whose caller may leave while the stream runs. |
| The same, but the waiting caller runs the exchange | Used for reads. With a cached holder a read changes goroutines nowhere. A hedged read will need a goroutine for its second exchange. |

Bytes never pass through the loop. It sees headers, outcomes and a byte count that it polls every 500 ms.

## One deadline

The earlier client let its last call run 2 s past the timeout, for two reasons. Each now has its own rule.

- A call with a few milliseconds left reports "no majority", whatever the true cause. A read that expires less than 2 s into a
  state therefore reports the previous failure. That failure must be a refusal: when a holder's "not found" became a
  reason to ask the group, a timeout returned it unconfirmed. The simulator now checks the result of every cancelled read.
- A store whose stream stalls needs one more `PrepareStore` to turn "unknown" into "refused". It starts no stream in the last
  quarter of its timeout, at most 2 s.

## What the shipped code showed in the simulator

The simulator's client had cut each group call into 4 s parts. Without that, a seed refused a read of a healthy group:
slow replies had stretched the router's wait for the first witness past the 20 s timeout, and that witness was dead.
The stretched wait is now at most half of the remaining time.

The workload also cancels 15% of its operations, resolves half of the unknown outcomes, and reads half of the objects in two ranges.
Each of the eight mutations of `core/operation` that rely on the random seeds failed within the first 62.

## Denials

The router may send a delete to several witnesses, so a denial can answer the repetition of a command that committed.
A denial is final only before anything is sent: that of the preceding `GetRecord`, or the client's own check of its role.

A depositor's restriction is a precondition that the ledger writes into the pending transfer. A check in the leader alone
would miss a store that commits between the depositor's prepare and commit. Witnesses cannot compare contents, because each
store has a new key. The client does that after a denial, and reads the document in full first.

## Cost

S3 at 4 KiB, 64 requests in flight, 100 peers on a 32-vCPU AMD EPYC guest. Two gateways that differ only in the client served
one archive alternately, for 1 s a phase (`benchmarks/s3`). Means of 8 phases each, from the two runs of six on a quiet host:

| Requests/s | Blocking client | State machines |
|---|---|---|
| PUT | 2,110 | 2,120 |
| GET, uniform | 16,890 | 16,320 |
| GET, Zipf | 17,990 | 17,560 |

In the four runs on a busy host, uniform GET was 1 to 11% lower. All reads of a client now share the loop's mutex, under which a profile showed
12% of the client's CPU time. The table includes two later changes, which were not measured apart: the first exchange is allocated before the
event, and a stream opens without an event of its own.

Whole builds, before those two changes and with other work included, as medians and ranges of three alternating runs:

| Figure | `ebe09b5` | `960d076` |
|---|---|---|
| `import` of 200,000 files, s | 1.67 (1.67–2.24) | 1.84 (1.78–1.90) |
| Bulk load, objects/s | 134,000 (115,000–144,000) | 126,000 (122,000–130,000) |
| Read p99 at 68,000 handoffs/s, ms | 6.4 (5.9–6.7) | 7.0 (6.4–7.3) |
| S3 GET, uniform, requests/s | 18,800 (17,900–19,600) | 17,100 (16,900–17,200) |

The middle rows are from `custody bench --peers 100 --objects 340000 --epoch 5s --warmup 6s --duration 10s`.
