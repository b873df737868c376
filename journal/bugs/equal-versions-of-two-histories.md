# A recovery lost one of two contents with the same version

- **Found by:** `TestDivergedHistorySeeds`, when a witness handed off a copy after the recovery.
- **Symptom:** Two histories had each acknowledged a store of one object at the same position, with different contents. Both copies outlasted the recovery, and one was wiped after the first handoff of the other.
- **Cause:** A copy is named by its object, transfer and version, which were all equal. `adoptCopies` ignored the second digest, and both holders got the same status: current, and then obsolete. The seeds left rotation paused, which hid this.
- **Fix:** In a forked generation, a merge or an adoption keeps a second digest under an alias: its version with the highest bit of the index set. An alias is never served. The label on the disk stays, and the leader translates the requests of its holder, so the copy rotates, evacuates and is discarded like any kept one.
- **Rejected:** A digest in every copy reference, which changes the ledger's format and every check. Never calling such a copy obsolete, which would leave one that can be neither discarded nor evacuated.
- **A regression:** An independent tester showed that an assumed fork had stopped counting as one, so the second content was wiped again. `TestAssumedForkKeepsASecondContentOfOneVersion` covers that.
- **A race:** That tester still lost the content in 1 of 20 runs. The leader translated a check when it arrived, but could answer it after the copy's handoff had committed, and then called the new copy obsolete.
  It now translates when it answers. `TestCheckThatOutlastsTheHandoffOfAnAliasOrdersNoWipe` shows the race; that it caused that run's loss is inferred.
- **Two finds of a further tester:** Recording the assumed fork as a real one discarded the evidence of a ledger that was merged later, so deleted documents were served. Aliases now depend on `uncomparedBelow` instead (`TestAssumedForkKeepsTheDeleteOfAMergedLedger`).
  And 105 copies became 50,224: a former copy of an alias counted as a spare, and each failed rescue left another. The leader now refuses a rescue with another digest (`TestRescueOfAnotherContentOpensNoTransfer`).
- **Not enough:** A check could precede the adoption that assigned the alias. [Checks now carry the digest](check-precedes-alias.md), which replaced the conditions above.
- **Cost:** None without a fork.
- **Test:** `TestEqualVersionsOfTwoHistoriesKeepOneCopyEach`. The seeds now also rotate. No test saves such a copy on real processes.
