# A running client kept a splice to a holder's former address

- **Found by:** An independent tester, on real processes behind routers whose public addresses changed.
- **Symptom:** All 30 reads of a running client still failed 116 s after the change. A new client read all of them.
- **Cause:** The relay acknowledges the bytes of a splice whose other leg has failed. The client's retransmission timeout thus never expired, and each ping used the same connection.
- **Fix:** If nothing has arrived on a spliced control connection for `StallTimeout` (30 s) after a ping, the next request drains it and dials again. Only pings count, because other calls may wait long for their replies. Relays need no upgrade. The same reads resume 33 s after the change, also if two holders exchange their addresses (one run each).
- **Cost:** Reads are still refused for about 30 s from the first unanswered ping. A splice that is only slow is replaced too, and its late replies are accepted while it drains.
- **Not tried:** The gateway, and a connection between two outbound-only peers. Both use the same code.
- **Test:** `TestLinkReplacesOnlyASpliceWithAnUnansweredPing`.
