# A holder wiped a second content before its adoption

- **Found by:** An independent tester of [the aliases](equal-versions-of-two-histories.md), on real processes.
- **Symptom:** Two histories had stored 35 names under equal versions. A holder that returned after `--accept-stale` wiped all its colliding contents. In 3 of 9 runs, holders that were online lost 10 to 29.
- **Cause:** A check named an object, a transfer and a version, and all three can be equal in two histories. The leader guessed the content from the holder in its records, which an adoption has to supply first.
- **Fix:** A holder sends the digest of each inherited copy with a check or a damage report, and discards an answer to a request from before it knew of the recovery. The leader judges that content. An alias is derived from the digest, so a version can have any number, all ledgers agree on them, and none needs a detected fork. A content that is not listed yet is unknown, like any unlisted version. The reply to a damage report takes the path of a check.
- **Earlier releases:** Their holders send no digest. After signs of a fork, one that is unasked or revoked gets *unknown* instead of *obsolete* for a listed version.
- **Rejected:** That second rule alone. A revoked peer is never asked, and a listing offers only the best copy of each content.
- **Wrong first version:** The holder took the generation from its route, which a revoked peer never receives. The first of the new seeds lost a content. It now also uses the position in replies.
- **A regression:** An independent tester showed that a holder of `71a83a0` no longer wiped a second content after its handoff, because its copy passed for the served one on another peer. Such a copy of an asked peer counts as an alias again, and is obsolete only once every alias has moved (`TestSenderOfASecondContentWipesItWithoutADigest`).
- **Cost:** 32 bytes for each copy in a check, until a recovered document is overwritten. A label with a false digest is kept until it is discarded, instead of being wiped.
- **Test:** `TestEqualVersionSeeds` has up to four contents, on present, late and salvaged peers. `TestEachFurtherContentOfOneVersionIsKept`, `TestRescueThatCommitsAfterAnAdoptionReplacesNoOtherContent`, `TestUnaskedPeerGetsNoWipeWithoutADigestAfterAFork`.
