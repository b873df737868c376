# A read races its holder against a decoder

## The problem

With parity, a document whose holder is gone can be computed from 4 to 8 other shards. That costs up to eight times the bytes, and more round trips.
A read must decode whenever the copy is unavailable, take at most twice as long as an ordinary one on home links, and never deepen an overload.
It must also keep the guarantee of every answer: the version is one that a majority confirmed after the call began.

## When to decode

| Option | Result |
|---|---|
| After the holder's read has failed | Simplest, but a paused holder costs 2 s for its ping and then two more attempts, for each read of each new client. Not built. |
| Instead of the holder's read, once the holder is listed as absent | A listing outlives a peer's return by up to a minute, and a holder that is only late would be abandoned for good. Not built. |
| **Beside the holder's read** | The first to succeed supplies the range, so a wrong guess costs only traffic. The existing state machine is unchanged but for one callback. |

The decoder starts when the group lists the holder as absent or the copy as damaged, when the confirmed holder has failed once, or when it refuses with `missing` or `corrupt`.
Three rules bound the load that it adds:

- A refusal for overload never starts it.
- A holder that answers pings but not the read starts it only after 5 s, and for 2 reads of a client at a time. Without that limit, 6 such reads made 48 requests for columns instead of 16.
- If the group considers the copy available, the searches of one client share 16 slots, or more at long round trips. An overloaded client sees every holder fail.

A location says whether its version is striped. Without that flag a client would have to ask every group for stripes after each failure, and a witness of the last release closes the connection on that request.

## Round trips

An ordinary read on a new connection takes 4: the lookup, TCP, TLS and the request, whose confirmation overlaps the handshake.
A plain decoding takes 8: the lookup, 2 for `GetStripes`, TCP, TLS, the request, and 2 for the source's confirmation. It also waits for the slowest of 8 sources.
A shard's bytes never change, so the reply to the lookup names the shards of an unavailable copy, without any key, and the client requests them while `GetStripes` runs.
Those sources count only if the confirmed answer names the same stripe. Peers get no such hint, since it would show a former holder where the other shards are.

Medians of 12 reads each, on 24 peers behind emulated home routers (round trips of 40 to 160 ms), with three holders paused. Other tests shared the machine.

| Client | Document | Ordinary | Decoding | Ratio | Ratio without the hint |
|---|---|---|---|---|---|
| Connected to the peers | 4 KiB | 291 ms | 517 ms | 1.78 | 2.37 |
| | 200 KB | 600 ms | 1,158 ms | 1.93 | 2.24 |
| Connected only to the witnesses | 4 KiB | 398 ms | 750 ms | 1.88 | 2.17 |
| | 200 KB | 791 ms | 1,189 ms | 1.50 | 1.91 |
| Just started; its lookup passes through a proxy, and gets no hint | 4 KiB | 995 ms | 1,623 ms | 1.63 | 1.44 |
| | 200 KB | 1,466 ms | 1,952 ms | 1.33 | 1.46 |

Asking two spare sources from the start would trim the slowest, but each loser closes a connection, so a bulk read would pay two handshakes for each document. It was not built.
The search hedges instead, once half of its sources have answered and the others take twice as long. With a paused source that keeps a read under 1 s, instead of 2.1 s.

## Wrong bytes

The sealing authenticates each chunk, but does not show which of 8 sources was wrong. A failure counts against all of them, and the next search prefers the lowest counts.
Even with one spare shard, one of the next 8 searches then omits any given source. The read resumes at the failed chunk, and gives a stripe up after 9 failures.

## What a listing may claim

The group reports whether it knows of enough shards. Showing that as "readable" was the first plan, and is wrong: after a raid the group has not yet noticed most losses,
and `import` would report "unchanged" to a researcher who then destroys the original. A listing therefore asks the holders of the shards, in the same batched requests as for ordinary copies.

## Stores

A store has one placement class. For 400,000 documents of 4 KiB in 64 groups, on 4 cores, that alone took 24.1 and 24.7 s, against 22.7 and 23.3 s before: a class's last batch is not full.
I expected the classes to be the cost of parity in a load. They are not: with encoding on the same cores the load took 58 and 64 s, because it finishes one group after another, and each finished group began to encode.
Once the leader held full stripes back too, it took 27 s.

Sorting a group's files by class would give the largest batches, but on a slow uplink the eighth class would arrive long after the leader has made partial stripes of the first.
So `import` sorts by size, and lets the classes take turns of 256 files or 4 MiB.
An import of 150,000 files of 4 KiB into 16 groups was acknowledged after 11.4 and 11.7 s, against 9.4 and 9.5 s before, and protected after 29 s.

The wait for protection first asked only about a sliding window of the 4,096 oldest pending versions. The leader stripes what it is asked about, so each step of the window
made partial stripes: 1.53 parity objects for each document. Naming every version in the first poll gives 1.06 to 1.15.

The group records no outcome for a delete that it postpones, so a delayed copy could apply after the client has reported a refusal. Reporting an unknown outcome would be true, but useless.
Shortly before its deadline the client instead sends the same token with a precondition that never holds, which makes the group record a failure.
