# Restored witnesses that a newer route still listed answered wrongly

- **Found by:** An independent tester of the [fix for restored witnesses](restored-witnesses-answer.md), on real processes.
- **Symptom:** Three witnesses were restored to before one was replaced, and elected a leader before they reached another peer. After 30 s they answered "not found" although all knew the newer route, and holders wiped 9 of 10 only copies.
- **Cause:** Only a replica that the newer route omitted stopped answering. The other two had a leader, so they neither polled nor accepted the replacement's watermarks.
- **Fix:** A leader whose log lacks the change of a known route answers nothing, sends no heartbeat and changes no configuration. A quorum read must have reached that route. A replica that has applied another entry at its position stops, and counts as disqualified for a recovery.
- **Cost:** A forged route of the current generation now stops a group, as one of a later generation did.
- **Test:** `TestRestoredWitnessesThatANewerRouteListsAnswerNothing`.
