# Replacing a witness on a slow link

## Problem

Replacing a witness of 39,000 records on 2 Mbit/s took up to two minutes. The snapshot had 10 MB, and travelled in chunks of 512 KiB, one at a time.
A chunk occupies that link for 2.2 s, on the connection that carries the heartbeats. In four of six runs the leader changed three times, and each new one started again.
A witness in danger kept its log, which names the holder of every document of its group, for all that time.

## Roofline

121 bytes of a record are hashes or ciphertext ([compact-ledger.md](compact-ledger.md)): 4.7 MB, or 20.2 s at a goodput of 1.87 Mbit/s. The snapshot now has 134, or 22.4 s.
Recruiting and three configuration changes add about 2 s. A vanished witness first gets 30 s to return.

## Design

- **Chunks of 8 KiB, in a window that follows the queueing delay.** It grows by one for a reply within 60 ms of the shortest round trip, and shrinks by a quarter otherwise.
  A fixed window would either fill a slow link's queue or leave a fast one idle. Each chunk is encoded when it is sent and decoded when it arrives, and its reply counts as activity of the learner.
- **Early removal.** After 2.5 s without a successor, a witness in danger is removed if the rest survives one more failure and two responsive voters are not evacuating.

The first version removed it at once, and two simulator tests failed. In one, a voter had crashed as the danger began and still counted as responsive, so the group
shrank to three voters with one dead. The wait of one election timeout closes that, and a small ledger is replaced within it, at full strength.

Early removal has a price. Until the successor is promoted, a group of five survives one failure instead of two. That is what it would survive if the endangered peer were seized,
which is the expected event. A peer that only leaves or is drained waits for its successor, and so does any witness of a group of three.

## Measurements

`REPLACED_RECORD_COUNT=39000 go test ./test -v -run WitnessIsReplacedOnSlowUplinks`, at load averages of 100 to 800. "Before" is the commit that precedes the compact ledger.

| Seconds | Before | After |
|---|---|---|
| In danger: its disk is empty | 101, 46, 113 | 6.2, 7.0, 6.3 |
| In danger: five voters again | 102, 46, 114 | 27.6, 31.2, **54.9** |
| Vanished: five voters again | 128, 122, 68 | 55.6, 56.6, 54.6 |
| Runs with an election | 4 of 6 | 1 of 6 |
| Slowest lookup meanwhile | 1.2 to 3.2 | 1.0 to 1.8 |

The changes were not timed separately, but the runs separate them. The old run without an election took 46 s, so the smaller snapshot gains about 18 s. The window
gains the 55 to 68 s that elections cost. Early removal gains the 21 s between the first two rows.

The run of 54.9 s had one election, and so sent the snapshot twice. Eight further runs, made to find its cause, took 27 to 31 s and had none.
A snapshot does not resume under another leader or after a broken connection.

Followers could each send a part of the snapshot, which would divide the time by up to four. That needs all of them to encode one index, and was not built.

## A learner that answers but never catches up

Heartbeat responses kept such a learner alive, and a group has one learner at a time, so repair stopped. Two scripts show it:
every snapshot loses its last chunk, or no append is acknowledged.

A fixed deadline was rejected without a trial, because a large snapshot on a slow link would never finish. Counting every acknowledged chunk
as progress fails the first script, whose snapshot restarts for ever. The leader therefore removes a learner after 30 s without a new
highest snapshot offset or a new lowest lag, and ranks that peer last until a learner is promoted.
