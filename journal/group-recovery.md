# Group recovery without wrong answers

## Problem

`recover-group` served what it had found as soon as it had found it. The promises page listed the consequences as limits, but they were wrong
answers under default settings: an overwritten version while the newer one's holder was away, and two groups after concurrent runs or a split.
The simulator's scenario avoided both with guards that read the oracle's state.

A review of the code found four more faults, none of them documented.

| Fault | Effect | Fix |
|---|---|---|
| The survivor's knowledge ended at its oldest pending transfer, and a survivor that was itself recovering contributed none. | A deleted or refused copy was adopted although the survivor knew better, contrary to the promises. | The ledger keeps the survivor's applied position, and the pending copies as exceptions. |
| A label without readable bytes was not offered. | The older version was served, or "not found". | `Adopt.LacksBytes` records the version as unrecovered. |
| A nameless record whose holder was revoked counted as a transient failure. | The recovery could never finish. | It is counted and skipped. |
| A second `RecoverGroup` during the founder's first fsync passed the check of the generation. Found by reading; it has no test of its own. | Two routes at one position. | The founder also checks its replica's generation. |

## Options

**What to refuse while peers are away.**

| Option | Why not, or why |
|---|---|
| Adopt nothing until all peers answer one run. | The smallest change. With 12,000 peers no run ever reaches all, and no copy could leave a peer in danger meanwhile. |
| Refuse only the reads of adopted copies, and accept new writes. | Fixes the stale read. But two generations can still both accept writes, so it needs a second protocol round to fence the loser. |
| Refuse all reads and writes, and let copies rotate. **Chosen.** | The same fence that completes the listing stops every earlier generation, so one rule fixes both faults. Rotation and wipes need no trust in the result: a higher version supersedes an adopted one whenever it arrives. |

The cost is availability: the group's share of all names can be neither read nor written until the last peer has answered or is revoked.
The set of asked peers is in the ledger (at most 9 bytes a peer, computed), so each must answer only once.

For an operator who cannot wait, the first idea was an option to finish without the absent peers. Finishing makes their copies obsolete, so it would
destroy documents whose holders were only switched off. `--accept-stale` opens the group and leaves the recovery unfinished.

The refusal is in `Apply`, not at the leader. A leader that refused a repeated delete would hide that its first attempt may have committed.
Stored logs replay unchanged, because only a new founding snapshot sets the flag.

**Unique generations.** Closed generations still rotate copies, so two with one number would create equal transfer IDs.

| Option | Why not, or why |
|---|---|
| A number from the clock or at random. | A position has 24 bits for it, and the order would depend on a clock or on chance. |
| A provisional route as the claim. | Gossip resolves equal positions by digest, so both claims can collect a majority. A failed claim would also stop a living group. |
| A claim in the witness log. | A peer could not report an empty disk while it keeps one. |
| A claim in the directory file, outside gossip. **Chosen.** | The file is already saved for the fence. |

Plain increasing ballots had a side effect: each interrupted run skips a number, and a skipped number discards the survivor's knowledge.
With the survivor's replica ID as the claimant, a repeated run repeats the claim.

**Deletes in the survivor's uncommitted tail.** Applying the whole tail loses data (see `core-review.md`). A delete alone is safe in both histories: it committed,
or its client saw an unknown outcome, which may apply late. It removes only the version in the committed state, because later positions may have been reused.

**Refused stores.** Left. The receiver's label is the same before and after the commit. A durable mark would put one more fsync into every store,
and an unmarked copy could still have been committed and read.

**Late evidence of a rollback.** Remembering only the count at which a boot began fails for the commonest case, one backup that is started twice, so a
watermark also has a random boot ID. Comparing on the replica alone fails too, because its new watermark overwrites the evidence at the peer that has it.
That peer therefore compares, and stores the maximum count as proof, which the existing messages spread. A durable list of boots would
also survive a second restart, but every packet would have to carry it.

## Checks

The scenario lost its guards against concurrent founders and reused numbers, and now runs the production `PlanGeneration`. The oracle has three new checks.
Each planted bug restores one fault; the seed is the first of `TestRecoverySeeds` that failed when the check was written.

| Check | Planted bug | First failing seed |
|---|---|---|
| No version below the newest is vouched for. | The group starts open. | 328 |
| A generation has one founder. | A number is granted twice. | 67 |
| The survivor's verdicts "obsolete" stay. | Its applied position is forgotten. | 645 |

Two wrong guesses. Interleaving whole steps of two runs did not catch the second bug in 2,000 seeds, because gossip carries the first route before the
second run continues; the two requests must leave at one instant. And the third check first failed on correct code, in 19 of 4,074 seeds: a second recovery
may adopt any copy of the recorded version, which has the same contents.

After the last change, `scripts/simulate.sh 12000 920001 6 TestRecoverySeeds` passed, with 17,885 lost majorities, 1,238 simultaneous founding requests and
1,716 refused claims. With claims disabled, the real-process test of six concurrent runs found two founders of one generation in 1 of 4 runs.
