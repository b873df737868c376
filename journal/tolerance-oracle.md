# An oracle for the tolerance of stripes

## Problem

The simulator's check of deletes counted spare shards as the ledger did, and skipped the same cases: absent members, overwrites, and stripes that did not decode. Its runs had at most 19 documents.
It therefore passed while one holder's loss could destroy a hundred documents.

## Design

The oracle was written from the rules, before the ledger's code for them was read. It takes the records, the membership of the stripes and the marks of holders from the ledger, and the rest from the disks.
After each entry it searches the combinations of holders whose loss would destroy a document, across all of its stripes.

- **Unnoticed losses.** The disks alone would blame an entry for a death that no group could know of. So what an entry must preserve is measured on the shards that are certainly there, and what it leaves on all that may be.
  The scenario closes that gap for claims: after 90 s of absences it compares them with the peers that really answer.
- **Stripes that promised nothing.** The first version demanded the target of every encoded stripe, and failed on writes beside rows that were still on their encoder. Holding those back would delay writes for documents that nobody has been told are protected.
  The oracle does not read the ledger's flag for this. It notes which stripes a claim has rested on, which found [a recovery that forgets it](bugs/recovery-forgot-that-a-stripe-protects.md).
- **Recoveries.** An adoption that reveals an earlier overwrite cannot wait, so it is no violation.
- **Rotation hid T3.** At an epoch of 20 s, parity rotates within the two minutes that T3 has, so a build without any dispersal passed. The scenario now pauses rotation while it waits.

`TestToleranceSeedsOn12Peers` and those for 20 and 40 write to 240 documents through a day, a night, a split and a recovery, in random order. They destroy the holders without which a protected document has the fewest shards.
Release `ba9d0474` failed each of nine runs within 40 simulated seconds. One run now takes 25 to 60 s of a core on a loaded machine, so each test has four.

## What remains

Handoffs are not checked at their entry, because deadlines and danger may override T2. The scenario has no slow disks and no full archive, and parity is still off in the simulator's other shapes.
