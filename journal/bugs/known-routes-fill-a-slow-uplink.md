# Comparisons of views fill a slow uplink, so `status` and `ls` failed

- **Found by:** An independent tester of the operator's tools, on real processes. A variant of its script found the case of `ls`, which is a cost of [the comparison of routes](restored-witnesses-answer.md).
- **Symptom:** With 1,024 groups and 100 kbit/s up, `status` called 5 to 212 healthy groups failed, after up to 215 s. `ls` had listed a third of the documents after 400 s; the build `71a83a0` needed 40 s for all. At 512 kbit/s it takes 28 s.
- **Cause:** Each `GetView` of a comparison has the route position of every group in use, which is 6 KB. Slow replies make the client compare more often, ask more peers and repeat its requests, which slows the replies further.
- **Fix, for `status`:** An administrator's request for the status of a group no longer puts it in use. Only an isolated answer to it is compared with those positions; the first one puts every group in use, and waits for the next comparison.
  `status` is then healthy after 13 s, and sends 0.17 MB instead of 2 MB or more.
- **Cost:** That first isolated answer cannot use a comparison that is already running.
- **Open until [the polls were paced](../own-link-or-outage.md):** `ls`, and `status` in the 30 s after a reboot. With all 12 peers rebooted, its first run reported 1,024 groups without a majority, and the next was healthy.
- **Undone:** A comparison that vouched for no isolated answer sent the positions to only two peers, and `ls` finished in 70 s. Another tester then suspended gateways while a group moved and its former witnesses were restored.
  Those two were the restored ones, so 9 of 36 gateways served overwritten versions, against none before. Every informed contact must get the positions, so fewer bytes need another message.
- **Also tried:** Scaling the delays of the poll by the measured latency, with which `ls` took 112 s in one run. Neither that nor omitting the repetition of large requests helped `status` after the reboot.
- **Test:** `TestSweepAddsRoutesToAComparisonOnlyAfterAnIsolatedAnswer`, `TestComparisonSendsTheKnownRoutesToEveryContact`, `TestComparisonOfManyRoutesFitsASlowUplink`.
