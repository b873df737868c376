# Partly open: a slow peer took too much before it knew its uplink

- **Found by:** An independent tester of the fixes, on real processes. A reading of the code found the case of the store.
- **Symptom:** A peer with 200 kbit/s joined an archive with an epoch of 30 s. The longest hold was 62 to 112 s in 10 runs, and above the limit of 90 s in 2.
  A `put` of 6 MiB could go to an unmeasured peer with 256 kbit/s beside fast ones, and then needed 197 s to leave.
- **Cause:** Handoffs filled 1 MiB without a measurement, which is 44 s of that link. The measurement then often failed, because it required half of all padding streams to be limited by the network,
  and half were still in their handshakes. Without an estimate, five streams shared the link and timed out. A store waited for the first measurement, and was then received whatever the result.
- **Fix:** Only streams that have begun count. Handoffs fill 512 KiB. A store that has waited is declined if the peer's load would need more than an epoch plus 30 s, and its client has 9 s left for another receiver.
  The longest hold was then 28 to 69 s in 16 runs.
  A tester then saw declines use 26 and 32 s of a `put` with a timeout of 30 s, so any further delay could have failed it. The time of a declined stream now extends the deadline.
- **Tried:** 512 KiB for stores too. Bursts of small stores then waited for measurements, and two simulator tests failed. Declining regardless of the client's time refused a `put` to an archive of only slow, unmeasured peers.
- **Open:** An uplink that cannot send the unmeasured load in time. A limit of 32 KiB passed the case at 32 kbit/s, and failed `TestPeerCostDoesNotGrowWithThePopulation`. Every limit has a link that is too slow for it.
  A store also stays on a slow peer once its client's time is used up, or if the measurement finds no rate. With three of four receivers at 256 kbit/s, that happened in 10 of 34 runs, over the last three builds, instead of 5 of 6.
  Most had no rate: behind a shaper on the peer's own interface the kernel shows unsent bytes and no packet in flight, as it does for a paced stream. Declining without a rate would also delay the stores to busy machines.
- **Cost:** Rotation causes a measurement from half the load. A store waits up to 4 s instead of 3 for a first measurement, and again at each peer that declines. Among 12 unmeasured peers with 700 kbit/s, the first `put` of 7 MiB takes about 30 s instead of 7. A Go caller's own deadline must allow for that. `StreamHeader` has an appended field; the stores of earlier clients are never declined.
- **Test:** `TestMeasurementIgnoresStreamsThatAreStillConnecting`, `TestJoinerWithASlowUplinkHandsOffInTime`, `TestFirstStoreAvoidsAnUplinkThatProvesTooSlow`, `TestFirstStoreSucceedsIfEveryUplinkProvesTooSlow`, `TestDeclinedStreamUsesNoneOfTheStoreTimeout`, `TestKnownIssueFirstLoadOfAVerySlowUplinkIsLate`.
