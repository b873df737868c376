# Structure, repetition and names

A model that wrote none of the code read the production packages, the simulator, the promise checker and the docs, and searched the tests with scripts.
It did not read the dashboard's JavaScript or `benchmarks/`. The names are those of that time.

## Following one handoff from the README

| Where the reader got lost | Fix |
|---|---|
| The README did not say where to start reading. The package table was at the end of `protocol.md`, and omitted 14 packages. | `docs/code.md`, linked from the README. |
| The table of steps went from `holder/handoff.go` straight to `ledger/transfers.go`. Routing, the reactor, the transport, the witness and Raft lie between them. | A second table, for one request to a group. |
| Step 3 was "`stream`, `peer`". `Streamer.Send` is an interface with two implementations, and nothing said so. | A table of the core's interfaces. |
| Step 6 starts in `holder/handoff.go` and ends in `blobstore/wipe.go`. The table named neither. | The map names functions. |
| Label, ledger, route, generation, tenure, fleeing and retired were undefined, and so was the difference between a custody log and a witness log. | The table of terms. |
| The two sides of a transfer were `o` and `r`, and `r` is the reactor everywhere else. `storeKeys` also sent the commit. | `outgoing`, `incoming`, `writeKeysAndCommit`. |
| `ReportDamage` and `reportDamage`, and `ConfirmRead` and `confirmRead`, differed only in letter case. | Renamed. |

`test/docs_test.go` fails if the map names a function that does not exist, or omits a package.

## Repeated logic

A detector of duplicate lines reported 102 pairs. Judged by their line ranges, the 70 largest were imports, generated code, test setup and
runs of the same shape. Reading found these, each too short for that tool.

| Logic | Copies | Now |
|---|---|---|
| A sleep that ends with a context | 6 | `concurrency.SleepFor` |
| "Has left or is revoked" | 5 | `Table.IsRetired` |
| "Fleeing and empty" | 3 | `PeerStatus.IsEvacuated` |
| All group IDs | 3 | `Archive.ListGroupIDs` |
| The cheapest query that needs a majority | 2 | `protocol.NewMajorityProbe` |
| Membership of a shard | 2 | `Shard.ContainsNumber` |
| What counts as a crash in a peer's log | 2 | `testbed.FindCrash` |
| `FindPeer` with the member discarded | Most calls | `Route.HasPeer` |
| Test assertions | 6 | `testassert` |

Files with several jobs were split: `admin/admin.go`, `audit.go` and `survey.go`, `cli/administrator_commands.go`, `peer/state.go`
and `holder/damage.go`.

These were left:

- **Retry loops.** `routing` hedges over witnesses inside the reactor. `client` backs off until a timeout without progress. `admin` shares
  one outage among all requests to a target. One function for all three would need an option for each difference.
- **Polling.** `admin.pollUntil` backs off, to spare 12,000 peers. `testbed.WaitUntil` has a fixed interval, which is the resolution of the benchmark's figures.
- **Paging of records**, in `client`, `admin` and `testbed`. Each has other timeouts, and the testbed should not check the archive with the audit's code.
- **Tables.** `cli` has one table printer. The benchmark's report is prose, and uses only `text/tabwriter`.
- **Three linearizability models**, in the simulator, `test/history` and `promisecheck`. Their operations differ, and the promise checker is meant to be independent.
- **The simulator's client** repeats the protocol of `client`, which blocks and cannot run in a reactor. The real client's retries are
  therefore tested only on real processes. This is the largest remaining repetition.

An earlier pass over the commands had merged these:

| Logic | Copies | Now in |
|---|---|---|
| Removing a byte order mark | 5 | `textfile` |
| An unlinked temporary file | 3 | `fsutil.TemporaryFile` |
| A bounded parallel loop; a sleep that ends with a context | 3; 2 | `concurrency` |
| The test for an empty disk | 2 | One function |

The only dead code was two parts of the peer launcher. A scan for repeated lines found mostly import blocks and generated code.

## Libraries

Nothing was replaced. `transport.md`, `witness-log.md` and `s3-gateway.md` compare the large hand-written parts with libraries.

| Hand-written | Why it stays |
|---|---|
| `concurrency.VisitItems` | With `errgroup` it needs as many lines, to skip the items after a cancellation. |
| `protocol.Histogram`, the encoding of sealed attributes | Both are released formats. |
| `filetree/walk.go` | `filepath.WalkDir` loads a whole directory. |
| `gateway/payload` | gofakes3 does not verify trailers and signed digests. |

## Dead code

`deadcode -test` reports only three functions of `test/breakpoint`, which a build overlay calls. A second, type-based pass listed the
fields that are never read or never written.

- Removed: `session.Options.Logger`, which no caller set, with three log lines that could never appear; `admin.NewFromSession`;
  `Statistics.AcceptedCount`; `holder.DamagedCopy.Group`; three breakpoints that no test armed.
- Kept, because a released struct cannot lose a field: `PeerStatus.Time` and `ProcessCounters.ThreadCount`, which nothing reads.
- Kept, because tests observe the system through them: `CreateEmptyMessages`, `Service.GetLedger` and `ObserveApplied`, `Ledger.IsRecovering`,
  `Session.GetStatistics`, four counters of `transport.Statistics`, two of `blobstore.Usage`, `Description.Subject`,
  `staging.Config.Directory`, and the fault functions of `testbed`.

## Names and types

Renamed: `silence` (an error), `absorbMajorityLoss`, `checkFullStrength`, `borrowBuffer`, `datadir.Snapshot`, `ledger/keys.go`,
`witness/succession.go`, `filetree/report.go`, and four methods without a noun. These were left:

- **Fleeing** is a metaphor, but `fleeing_peer_count` is released JSON, and "evacuating" already has two other meanings: the holder's includes a
  stopping peer, and the benchmark's excludes an empty one. The table of terms defines it.
- **Verdict** is a type in `protocol`, `bench` and `volunteer`. The package name tells them apart.
- Methods such as `Open`, `Wipe` and `Apply` take their noun from the receiver or the package.
- `any` occurs only where a library or an encoder requires it. States are strings only in the structs that define or parse JSON output.
- The reply to `Recheck` uses `CodeOverloaded` for "not yet wiped". The name misleads, but the value is on the wire.

## False statements, and tests

| Statement | What the code does |
|---|---|
| The verdict *obsolete* is final (docs and two comments). | It is final within a generation. A recovery can adopt the copy. |
| A batch has at most 16 MiB. | One larger object travels alone. |
| `missing`, `corrupt` and `incomplete` have exit code 4. | `danger --wait`, `leave`, `import` and `export` can exit with 1 for them. |
| The log truncates a failed append (a comment in the simulator). | The repetition overwrites it. |

The script found no test without an assertion; that does not show that each assertion can fail. The planted bugs of the simulator were
matched against the source only under `-mutations`, so moving code could disable one unnoticed. Every test run now checks the match.
