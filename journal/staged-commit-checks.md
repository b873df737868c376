# Checking the staged commit

The model, the oracle and the scripts were written from the rules, by a developer who wrote none of the staged commit.

## Model

`spec/staged.pml` has 1.1 million states and no violation, in 13 s. Each of its 16 weakened variants fails. A phase for the leader's proposal made it 2.8 million states and added nothing,
because the ledger checks again, so only the variant without that check has it.

## Oracle

`oracle_staging.go` runs in every simulator test. It takes the items from the clients' requests, the keys from the encoders' jobs, and the shards from the disks.
It ignores what the leader has required of a store, so a leader that waives the protection wrongly fails it. Without staging it fails at the first single store.

## Scripts

A write has 15 steps. At each, for a create, an overwrite, a copy with a delete and a manifest, a script destroys the receiver, the encoder, the previous holder or the leader, with and without the client.
Others restart one of them, cut all power, depose the leader, or recover the group from no witness, a stale one or the leader. That is 860 cases in 70 s of CPU.
After every entry they also compute the loss of each other peer. Outside the recoveries, a live client must succeed, unless its manifest did not wait for its chunks.

Seven schedules of each case found no lost version. Sixteen mutations of the staged commit are caught.

- **Wrong guess: results show starvation.** Without the order of versions, a writer of 500 KB or 3 MB was refused in only some seeds. The test now also counts the superseded versions: 24 without that order, and 0 to 2 with it.
- **Wrong guess: any abort shows a leaked key.** A stripe without members is removed with its keys, so the scripts need four versions in one stripe.
  No test shows that an abort marks its stripe for replacement: with three members or fewer it is restriped to save space anyway.

## What remains

- **A peer that dies just before the commit counts.** If the encoder is destroyed after its `Commit`, the write is acknowledged with one copy. At the default epoch it was protected again after 4 to 12 s, and after 1 s if the receiver was destroyed.
- **A recovery erases staged keys.** A survivor that lacks only the commit cannot decode an acknowledged version whose receiver is lost too. That takes a majority of the witnesses and the receiver.
- **A slow upload starves** beside faster writes of its name: `TestKnownIssueHotNameStarvesASlowUpload`. Beside three writers of 4 KiB, one of 8 MB was refused in 13 of 30 seeds, and one of 3 MB in none.
  Waiting for every lower pending store would delay each write after a dead client's, and still not cover a longer upload.

## Parity is not the simulator's default

CPU seconds for 60 seeds, on a loaded machine, one run each:

| Campaign | Parity off | On | On, with 4 more peers |
|---|---|---|---|
| `TestSeeds` | 5.3 | 11.4 | 16.9 |
| `TestSeedsWithConnections` | 4.5 | 13.3 | 18.2 |
| `TestRecoverySeeds` | 13.1 | 21.8 | 28.9 |
| `TestRescueSeeds` | 3.6 | 10.8 | 16.5 |
| `TestChecksumSeeds` | 4.3 | 7.5 | 9.3 |

That is 1.7 to 3 times as much, and most of these shapes have too few holders for staging. Campaigns therefore run a share of their seeds with parity and more peers.
Connections, power failures, upgrades, switches of the setting, and combined and interrupted recoveries now do too, for about 130 s of CPU.
The campaigns of forks take every copy for a document, so they need parity off. The trial found a deadline that each attempt of a staged store extended again.

A later trial forced parity and four more peers on 17 campaigns, for 30 seeds each. Fifteen passed, in 1.7 to 5.5 times the CPU time.
`TestEqualVersionSeeds` and `TestDivergedHistorySeeds` failed at seed 1, because they count rows as documents. No further campaign was switched:
the fixes below shifted the schedules of the recoveries with parity, and that alone made two old seeds fail.

## Failures of further seeds

| Test | Cause | State |
|---|---|---|
| `TestRevocationBesideUnfinishedRecoverySeeds`, seed 53 at `497481b3`, with parity and four more peers | [Two weak stripes](bugs/weak-stripe-removed-beside-another.md) | Fixed |
| `TestSleepingWitnessSeeds` with parity, seeds 3 and 8 | The test gave a row the minute of a document to rotate, but `parity_epoch` alone was that long. | The test was wrong, and adds that epoch for a row. |
| `TestParityCombinedRecoveryFaultSeeds`, seed 521 | [A former holder confirmed too early.](bugs/former-holder-confirmed-an-undecided-copy.md) | Fixed |
| `TestRecoveryWithParitySeeds`, seed 421 | The only survivor was a new witness that had not reached the route. The recovery so kept an obsolete copy, and refused its deleted name. | The final reads were wrong to demand an answer. |
| `TestParityLastingFaultSeeds`, seed 1601 | The oracle took the only copy of a staged version for a spare. Its store of 6 MB may wait for 126 s, and the other receivers kept failing. | The oracle was wrong, and starts its 60 s at the end of that store or of its timeout. |
| `TestParityLastingFaultSeeds`, seed 1801 under an earlier schedule | `IsFull` lasts for 60 s after the last failed search for an encoder. Deletes then keep T1, but not six spare shards, although space was added. | Open: `TestKnownIssueDeletesWaitForNoFillJustAfterSpaceIsAdded`. No search follows while the writes pass, and a shorter time would stall the deletes that empty a full archive. |
| `TestBriefOverloadOfDisksKeepsThePlacementClasses`, 6 of seeds 1 to 40 | In five, one or two of about 500 handoffs left their class. In the four that were traced, its peers answered over 2 s late, refused for another cause than being busy, or declined for their load. In seed 14 no stream stalled. | Open: `TestKnownIssueLateAnswersSendAHandoffOutOfItsClass`. A class is a preference, and the leader checks T2 for any receiver. **The test is unchanged, so a change of schedule can fail it.** |
