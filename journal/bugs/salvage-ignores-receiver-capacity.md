# `salvage` put all documents of a peer on a slow or full receiver

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** A receiver with 200 kbit/s held them for 185 s, against a limit of 90 s. One with 1 MB took 4 of 63, and the command waited until its timeout and blamed the network.
- **Cause:** The command took the first peer that accepted anything, and never looked at it again.
- **Fix:** It takes the best of 64 peers by free storage and uplink. After 10 s without progress it replaces a receiver that is silent, refusing or full.
  It returns to a former receiver whose fault has ended. The first fix never did, and a tester showed that a restart of the only large receiver then blocked the command.
  That fix also ranked an unknown uplink above every sufficient one, so a new peer with 200 kbit/s got all documents. It now ranks below them.
- **Open:** The best receiver may still be too slow. Refusing the salvage then, or letting the receiver decline what exceeds its share, would leave documents lost that are now only late.
  The latter was built: the receiver declined what it could not send within an epoch plus 30 s. The salvage of the known issue's test then did not finish before the test's timeout, and the remaining documents stayed unreadable on the revoked peer.
  Spreading them needs an order with several receivers, which is a new feature.
- **Cost:** One status request to each group and to 64 peers, so one reply timeout beside a silent one. The revoked peer learns the address of each replacement.
- **Test:** `TestSalvageChoosesAReceiverWithCapacityAndReplacesAFailedOne`, `TestSalvageReturnsToTheOnlyReceiverWithCapacity`, `TestSalvagePrefersASufficientUplinkToAnUnknownOne`, `TestKnownIssueSalvageOverloadsItsOnlyReceiver`.
