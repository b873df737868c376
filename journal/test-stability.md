# Intermittent test failures

## A paused holder served a read

`TestClientWithUnreachableHolder/paused` once read a document from a holder that had been sent SIGSTOP. There were two
hypotheses: the process was still running, or the document had moved. A loop paused the holder of six archives on a
loaded machine, and then alternately read the thread states or read the document.

| `PausePeer` | Pauses | A thread was not stopped | The read was served | The document moved |
|---|---|---|---|---|
| Sends the signal | 8,088 | 1,473 of about 4,040 | 134 of about 4,040 | 0 |
| Also waits for every thread | 2,192 | 0 | 0 | 0 |

The product was correct. The harness now waits until `/proc` shows every thread stopped. The first version waited after
each signal, which would let the remaining witnesses elect a leader, so `PausePeers` sends all signals first.

The second hypothesis was never observed, but was possible: publishing an order waits for three peers. An archive that
starts with rotation paused now pushes that order to every peer.

## `danger --wait` omitted a lost document

`TestDangerListsCopiesThatAnEmptiedDiskLost` found a product bug. The command ends when the recorded damage equals the
copy count, and a copy with no trace on the disk was counted only once its group had recorded the damage. With lost
copies in two groups, the command could end between the two records. Such a copy is now counted from its discovery.
`TestLostCopyIsCountedBeforeItsDamageIsRecorded` withholds the record, and fails without the change.

## The test process reached 4.5 GB

The first guess came from the allocation profile: a recorded history kept its own copy of each 150 KB value that a read returned. Sharing them took the peak only from
5.2 to 4.5 GB. A heap profile taken during the run showed the rest. Package `testing` keeps a finished subtest's cleanup functions until its parent ends, and those
referred to two clients with a 6 MB cache each. The cluster now drops them, and the peak of `go test ./test` on 6 cores is 0.74 GB.

## An empty receiver file

On 2 cores, one case of `TestInterruptedHandoff` read an empty receiver ID. The breakpoint rewrote that file in place at each `Prepare`, and the test read it between the truncation and the write.
The file is now replaced by a rename. No limit, timing or assertion changed.
