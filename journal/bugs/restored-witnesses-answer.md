# Restored witnesses answered for groups that had moved

- **Found by:** An independent tester of recovery, on real processes.
- **Symptom:** A machine with five founders was evacuated, and later restored from a backup. For about a second, up to 82 of 100 reads through an idle gateway were stale, and up to 63 of 100 acknowledged stores were lost.
- **Cause:** The restart check ended once the restored voters had answered each other. A replica kept answering after gossip had brought a route that omits it. A client compared generations, but not routes.
- **Fix:** An untrusted replica waits for its monitors. A replica that a newer route omits answers nothing. Each comparison of views covers the routes that the client uses, and fetches newer ones. For 30 s after a reboot a witness answers as isolated and confirms no comparison. An isolated answer, also through a holder, needs a new comparison and must have reached the newest route.
- **Wrong first version:** Comparisons covered only cached routes. The first comparison of a new client therefore vouched for a route that it had not compared.
- **Still open:** Restored witnesses that reach nobody else have the disks and the surroundings of an archive after a power failure, which must resume without an administrator. So they answer a client that reaches only them (`TestKnownIssueRestoredWitnessesThatReachNoOtherPeerAnswerANewClient`). After the 30 s they can also confirm the comparison of a new client; a longer period would only move that limit. For the same reason a restore of every witness of a group that has not moved undoes writes (`TestKnownIssueRestoreOfEveryWitnessUndoesWrites`). A whole configuration that runs offline for long can also reach a route that outranks its group's; a part of one cannot (`TestRestoredMajorityThatRunsOfflineChangesNoRoute`). Letting a leader reassert its route was rejected, because a restored leader would do the same. [A holder's copy now reveals most such restores.](restored-leader-wipes-foreign-copy.md)
- **Cost:** For 30 s after a reboot, answers of that witness wait for a comparison: a round trip, or 1.5 s and more if few contacts confirm it. Each comparison grows by about 6 bytes for each group that the client uses.
- **Test:** `TestClientsAcceptNoAnswerOfRestoredWitnessesWhoseGroupHasMoved`, `TestWitnessThatANewerRouteOmitsAnswersNoRequest`, `TestIsolatedLocationFromAnOutdatedRouteIsRefused`.
