# Splitting the holder

## Problem

`Holder` had 173 methods on one struct, and any of them could change any field. A copy had six states, eleven flags, and entries in two maps.
Parity needs rules for what shares a batch, a second source for the receive path, and another sweep, and each of those was spread over three to five files.

## Options

| Option | Result |
|---|---|
| One package for each component | Not built. All of them work on the same copies and batches, whose fields would have to be exported, which protects no more than a convention. |
| Each component keeps its own maps by batch | Not built. The scheduler visits every batch in each pass, and every removal would have to reach six maps. |
| **One package, with one struct for each component inside `batch` and `group`** | Chosen. A component points only at those below it. The calls in the other direction are six callbacks and one interface of four methods. |

A copy now has a phase, which says what the holder does with it, and a condition, which says what is known of its bytes. I expected those to replace every flag.
Three stayed, because they are independent of both: the label is absent, the copy was once current, and it is foreign. The group's last answer replaced three others.
The receiver kept a map, a list and two running sums of its streams. One list with a phase for each now gives all four.

## Evidence that the behaviour is the same

The simulator hashes each run's trace. I kept the order of timers and random draws, and compared the hashes before and after: 2,332 of 2,335 runs of the seeds, and of the scripts about disks, restarts and rescues, were identical.
All 901 runs of the scripts about bandwidth, capacity, stores and reads were identical.
I followed two of the three that differed. Both come from one intended change: the `damage` file now also lists a damaged copy that the group keeps without a record, so a restart reads it again before it offers it.

## What failed

The aim was 350 fewer lines. The package grew from 4,301 to 4,780: 300 lines of code for structs, constructors and callbacks, and the rest for invariants and blank lines.
The duplicates that the split exposed saved less than that. Each remaining mechanism has a test that needs it, so none was deleted.
