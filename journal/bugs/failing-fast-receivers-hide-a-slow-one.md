# Failing receivers were chosen for ever beside a slow one that worked

- **Found by:** Further seeds of `TestLastingFaultSeeds` (8002009), in the simulator.
- **Symptom:** A holder sent 45 streams to two peers that failed each, and never one to the only working receiver. It broke P5.
- **Cause:** The document would have made that receiver late. The search for a faster peer then outranked the rule that a failed receiver goes last, and so did the order among peers that had declined.
- **Failed attempt (8d4ca2f):** Once a batch had backed off twice, a failed receiver followed every other. An independent tester showed that two ordinary outages of 25 s then sent 4 MB documents to a peer with 200 kbit/s, where they became overdue. That needs no faulty receiver, so the change was undone.
- **Fix:** A failure counts against a receiver only if its own reply names it, which no outage of the holder causes. After 10 s of such failures, a batch that has failed twice first searches without that receiver, and then with it.
  On real processes, a peer in danger had kept 12 MB for the 90 s of the test, beside one receiver with a file size limit and one with 2 Mbit/s. It is now safe after 13 to 14 s.
- **Regression of that fix:** An independent tester let one receiver refuse for a minute and recover, while every stream to the other stalled. The holder sent only to the stalling one, whose failures prolonged the exclusion for ever.
  An exclusion now ends at the failure of any receiver that is not faulty itself, so they alternate as before. `TestHolderReturnsToARecoveredReceiverBesideAStallingOne` has the case.
- **Failed attempt (213ab97c):** An evacuation also counted broken streams. That tester cut a peer in danger off twice for 30 s. It then skipped its healthy fast receiver, and was safe after 85 to 90 s instead of 9 to 11. That part was undone.
- **Fix for stalled and broken streams:** Such a stream does not show whose link has failed, and an answer after a stall is no evidence: the link may have returned just then.
  The sender now pings the receiver on their open control connection, after 35% of the stall timeout, or at a break that no stall preceded. TCP doubles its pauses, so a stream resumes in time after any outage that had ended by that ping.
  An answer makes the receiver faulty at once. The first four such failures of a batch do not double its stall timeout, or four receivers would cost 116 s.
- **Cost:** A second search, if the first finds nothing. One ping for each stall of about 3 s. A stream that stalls after its last byte is not probed, because a slow disk does that too.
- **Test:** `TestSlowReceiverIsChosenIfEveryFastOneRefusesItsStreams`, `TestSlowReceiverIsChosenIfEveryFastOneStalls`, `TestEvacuationPassesStallingFastReceivers`.
  `TestOutagesOfAHolderSendNoDocumentToASlowReceiver` fails if every failure counts.
