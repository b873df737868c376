# Seams in the ledger and in multiraft

## Problem

Parity, chunks and collections each add commands and state to the ledger. `Ledger` had 182 methods, and 18 of its files read the state of a recovery,
so each new command would have had to consider all of it. `multiraft` inspected or decoded custody commands in five files. The restart rule, which must change next,
was spread over 12 methods of `Replica` that also sent messages, and only the simulator could test it.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Where is `StateMachine` declared? | In its own package, which both sides import. | In `multiraft`: a method that returns an encoder must name the interface, so the witness and each test of `multiraft` would need an adapter. A type parameter: it would appear in every type of `witness`. |
| Who admits proposals? | `witness.Leader`. `multiraft` only numbers them and fails them at the end of a term. | Moving the numbers too: the waiting reads would then fail before the proposals, which reorders replies. |
| What is the restart check? | `restart.Decide`, a pure function from a poll and the earlier answers to one action. A poller does the I/O. | A type that polls and decides: its tests would need a reactor. |
| When is recovery state nil? | Exactly in generation 0. | Whenever it has no metadata. The first release discarded that when a recovery finished, but a later `Adopt` could still confirm an unrecovered record, and an inherited copy still counts as unverified. |
| How does a write reach it? | It computes its ordinary result, and passes that to one method, such as `AdjustPrecondition`. Those methods accept nil, which a test checks by reflection. | An interface with an empty implementation: over 30 more methods that do nothing. |

The first split was wrong in one place: the recovery's `State` had 84 methods. `versionTable` now has those that need neither the phase nor the progress.

## Evidence that nothing changed

- **Traces.** The simulator hashes each event and message. With an overlay that also hashed each record of the witness log, 4,245 runs were equal before and after
  the change of `multiraft`, and 1,012 runs of the seeds and the recovery tests before and after the split of the ledger.
- **Old against new.** The simulator never creates a generation of an old release. Both ledgers therefore also got the same 300,000 random steps: commands, rollbacks,
  new generations with unconfirmed entries, interrupted merges, and states that were stripped to those of old releases. Each reply, snapshot and query was equal.
- **Cost.** `go test ./internal/core/ledger -v -run BytesPerRecord -bench FullScale`, alternately and five times each, at a load average near 100:

| 39,000 records | Before | After |
|---|---|---|
| Heap for each record, in batches of 277; of 1 | 231; 351 to 352 B | 231 to 232; 351 to 353 B |
| One rotation through `Apply`, median (range) | 13.2 ms (12.1 to 14.0) | 12.9 ms (11.3 to 14.1) |
| Its allocations | 2,961 | 2,961 |
| Encoding a snapshot | 38.8 ms (32.4 to 40.9) | 40.2 ms (34.0 to 41.2) |
| Decoding it | 27.1 ms (22.0 to 30.1) | 25.5 ms (23.6 to 26.9) |

## The code grew

The goal was 500 fewer lines. The split added 1,089, without tests:

| | Comments | Package clauses and imports | Blank | Code | Total |
|---|---|---|---|---|---|
| `ledger` and its parts | 197 | 83 | 103 | 312 | 695 |
| `multiraft`, `restart`, `statemachine` and their callers in `witness` | 95 | 33 | 55 | 200 | 383 |
| `recovery` | 6 | 6 | 5 | −6 | 11 |

The added code is the price of private state: constructors, accessors, a snapshot section for each part, nil checks, and the types that pass between two packages.

The wrong guess was that a type of 182 methods hides duplicates. There were four: the loops that cancel store items, the digest check of `Commit` and `ShortenCommit`,
the two conflict functions, and the loops that count voters. `deadcode` found two unreachable functions in the whole core, both used by tests, and a search of the typed syntax tree
found no field that is written and never read. What remains can only go with its behaviour:

| Mechanism | Where | It can go when |
|---|---|---|
| Four fork detectors | `recoverystate/fork_writes.go`, `fork_contradictions.go`, `fork_awaited.go`; `isRouteUnreached` in `recovery/forks.go` | Removing each reopens no loss under the next restart rule. |
| Replay of old recoveries | `recoverystate/legacy.go`, and each test of `isExtended` | Stored logs of the first three releases need no longer open. |
