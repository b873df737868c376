# `status` called a healthy archive failed over a slow downlink

- **Found by:** An independent tester of the operator's tools, as a lead. Real processes confirmed it.
- **Symptom:** With 1,024 groups at 256 kbit/s, two runs reported 29 and 40 groups without a majority, and up to 1,916 stranded documents. At 128 kbit/s they reported 620 and 712 groups.
- **Cause:** 512 calls ran at once, and their replies queued for longer than their timeout.
- **Fix:** If many replies were slow and one nearly timed out, a sweep repeats its failed calls with a quarter of the concurrency, until the replies are prompt. The survey then asks the silent peers again.
- **Result:** Both runs at 256 kbit/s were healthy. At 128 kbit/s one was, and the other missed 2 groups: a lost reply still looks like an outage, and the verdict's next step is to check the connection.
- **Second fix:** In further runs at 128 kbit/s, 5 of 7 reported over 800 groups. The replies to calls that had timed out still filled the link, so the repetition got none and ended.
  The sweep now first pings the leaders that have answered, which waits for those replies. It also repeats until a repetition gets no reply. All 8 runs were then healthy, in about a minute each.
- **Third fix:** Beside a large outage, silent groups occupied every call of a repetition, which then ended. A repetition now calls every target. Its window doubles for each quarter of a timeout without a reply,
  because such calls do not load the link, and shrinks only after a congested pass. With 374 of 1,024 groups down, three runs at 128 kbit/s each reported 374, in 52 to 55 s. Alternating runs without it reported 700, 568 and 617.
- **Cost:** On such a link a real outage takes further timeouts, in at most five repetitions. An independent tester measured 132 to 174 s beside an outage at 128 kbit/s, against 64 to 70 s before the third fix.
- **What remained:** One of about 100 runs of that tester reported 989 groups for 331; before the third fix, 3 of 20 were wrong. It did not repeat, so its cause is unconfirmed.
  One way to that result is a link that stalls for a whole pass after a few prompt replies. The client then sees exactly what it would in an outage of those groups. Further passes would only lengthen the stall that it takes.
- **Replaced by** [one rule for all commands](../own-link-or-outage.md), which pings other peers and so tells a stall from an outage.
- **Test:** `TestSweepBlamesExactlyTheSilentTargets`.
