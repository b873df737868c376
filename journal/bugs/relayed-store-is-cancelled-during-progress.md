# A store through a relay was cancelled while its bytes were moving

- **Found by:** An independent tester, on real processes with two outbound-only receivers behind slow downlinks.
- **Symptom:** At 2 Mbit/s, an import of 100 files of 300 kB failed for 12 to 50 of them with "made no progress". A `put` of 3 MB at 512 kbit/s failed in 2 of 4 runs. Slow relays had the same effect.
- **Cause:** The client counted the bytes that TCP had acknowledged. A relay acknowledges what fits into its receive buffer, so the client saw nothing while that drained.
- **Fix:** The receiver of a relayed store sends a progress frame at intervals while it reads, if the header has the appended field `AcceptsProgressReports`. A hung receiver reads nothing, and so sends none.
  Then 6 of 6 imports succeeded, one of them through slow relays and one through relays without the fix. Four puts of 3 MB and one of 12 MB at 512 kbit/s succeeded too.
  A small receive buffer on the relay was not built: it would limit fast paths, and still hide seconds of progress if many streams share a slow link.
- **Cost:** At most two small frames a second for each relayed store. The interval grows by 10 ms with each, and a stream has at most 2,048, because the client reads them only after its last write.
  Until then only a client on Linux notices them. A client or receiver of an earlier release behaves as before.
- **Test:** `TestSenderSeesProgressAfterTheRelayHasAcknowledgedAllBytes`, `TestStoreContinuesWhileTheRelayDrainsItsBuffer`. Without the fix, the second failed in 8 of 8 runs. It was 2 of 5 while it put two peers in danger, which lifts the upload limit of a relay.
