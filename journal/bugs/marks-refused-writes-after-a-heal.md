# Outdated marks refused writes for minutes after a heal

- **Found by:** Reading the leader's pings, and then the simulator at the default epoch.
- **Symptom:** After a split of six minutes had healed, a delete was still refused, and named holders that were reachable.
- **Cause:** A stripe that cannot decode gets no fill, so only the end of a mark admits its writes. The pings of a marked holder are 2 to 20 minutes apart, and one that was only cut off may send nothing until its next handoff.
  An encoder that had been cut off also kept its rows for up to 36 s, the delay with which rotation resumes.
- **Fix:** A write that such a stripe refuses has its marked holders pinged, at most every 2 s. The outputs of a derivation leave without that delay.
- **Cost:** Dials to absent holders while writes are being refused, within the leader's limit of 32 pings.
- **Test:** `TestRefusedWriteEndsTheMarksOfAHealedSplit`.
