# The core did not shrink

## Problem

At `c229af4` the core had 26,765 lines, and parity, chunks and collections were still to come. The goal was to make it at least 1,500 lines smaller first,
by deleting the code for older builds and the duplicates that its large types were thought to hide.

## Result

The goal was missed by 4,627 lines. `638193b9` is the last commit before the first of parity in the core. It has the seams, and also the fixes of the same 118 commits.
The count is `wc -l` of the Go files below `internal/core`, without tests.

| Package, with its parts | `c229af4` | `638193b9` | `08a2d8a4` | Of those, in files added after `638193b9` |
|---|---|---|---|---|
| `ledger` | 4,172 | 4,978 | 8,048 | 2,480 |
| `holder`, `retention` | 4,145 | 4,932 | 6,338 | 823 |
| `witness` | 2,625 | 3,211 | 5,419 | 1,914 |
| `multiraft`, `statemachine` | 3,480 | 3,704 | 4,042 | 217 |
| `directory` | 2,876 | 2,976 | 3,264 | 211 |
| `operation` | 1,996 | 1,992 | 2,833 | 920 |
| `routing` | 1,666 | 1,779 | 2,001 | 129 |
| `recovery` | 1,800 | 1,813 | 1,848 | 0 |
| `bandwidth` | 1,206 | 1,232 | 1,310 | 0 |
| `placement` | 642 | 904 | 1,040 | 77 |
| `repairplan`, `gather` | 0 | 0 | 1,026 | 1,026 |
| The five others | 2,157 | 2,371 | 2,501 | 75 |
| **Total** | **26,765** | **29,892** | **39,670** | **7,872** |
| Without comments and blank lines | 21,479 | 23,395 | 31,203 | 6,312 |

The last column only approximates the features: they also added lines to older files, and a few of the new files hold moved code.

## Where the lines were expected

| Guess | Finding |
|---|---|
| Much code runs only beside builds before `c229af4`. | The commit that refuses those builds (`7da3dd23`) took 5 lines from the core. The remaining flags are still checked by `c229af4`. `recoverystate/legacy.go`, with 129 lines, replays stored logs, which must still open. |
| Large types hide duplicates. | The splits of [the ledger](ledger-seams.md) and [the holder](holder-components.md) found few, and added 1,089 and 479 lines for private state and its invariants. |
| The monitors replace the fork detectors. | [Each removal loses an acknowledged store](fork-detectors.md). |
| There is dead code. | `deadcode -test` finds none in the core. A pass over the typed syntax tree finds four functions of the core that only tests call, to sign orders and to observe state. |
| Logic is repeated. | No two functions of the core with 38 tokens or more have the same body after renaming their variables. A search for six equal lines finds only blocks of constants. |

A smaller core therefore needs fewer behaviours, not further refactoring.

## What the seams gave instead

| | `c229af4` | Now | Checked by |
|---|---|---|---|
| Methods of the largest type | 182 | At most 80 | A test in `internal/core` |
| Passes that decide a wipe | 7 | [1 pure function](copy-decision.md) | Its test of every combination of facts |
| `multiraft` imports the ledger | Yes | No | The linter |

Outside the core, `admin.Admin` has about 150 methods, `transport.Endpoint` 100 and `client.Client` 95. They were not split.
