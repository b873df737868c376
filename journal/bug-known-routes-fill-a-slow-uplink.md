# Comparisons of views filled a slow uplink, so `status` and `ls` failed (partly open)

- **Found by:** An independent tester of the operator's tools, on real processes. A variant of its script found the case of `ls`, which was a regression of [the comparison of routes](bug-restored-witnesses-answer.md).
- **Symptom:** With 1,024 groups and 100 kbit/s up, `status` called 5 to 212 healthy groups failed, after up to 215 s. `ls` had listed a third of the documents after 400 s; the build `71a83a0` needed 40 s for all.
- **Cause:** Each `GetView` of a comparison had the route position of every group in use, which is 6 KB. Slow replies made the client compare more often, ask more peers and repeat its requests, which slowed the replies further.
- **Fix:** Only a comparison that vouches for an isolated answer, or follows one within 10 s, sends the positions to every peer. Any other sends them to two, which keeps the routes of a client current. An administrator pulls all routes, and then sends none.
- **Result:** `status` was healthy after 13 s, and sent 0.17 MB instead of 2 MB or more. `ls` finished in 70 s.
- **Tried:** Scaling the delays of the poll by the measured latency. `ls` then took 112 s.
- **Cost:** An isolated answer cannot use a running comparison of the smaller kind. A client learns of a newer route only in a comparison in which one of those two peers knows it.
- **Still open:** While isolated answers arrive, as in the 30 s after a reboot, comparisons are as large as before. With 2 of 12 peers rebooted, `status` over that link was healthy after 43 s.
  With all 12, the first run reported 1,024 groups without a majority, and the next was healthy.
- **Tried for that:** The scaled delays, and those without any repetition of a large request. With each, the first run again reported 1,024 groups. An isolated answer is safe only once every informed contact has compared its route, so fewer bytes need another message.
- **Test:** `TestOnlyAnIsolatedAnswerSendsTheKnownRoutesToEveryContact`, `TestKnownIssueComparisonForAnIsolatedAnswerFillsASlowUplink`.
