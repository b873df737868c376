# An evacuation on a slow path waited for declined offers

- **Found by:** Two simulator tests of evacuations, which failed when the restart rule changed their schedules. With 12 seeds instead of 5, one also failed without that rule.
- **Symptom:** With replies of 700 ms, a peer in danger needed 10 to 11.5 s for 3,400 objects, and an alerted one 11 to over 15 s.
- **Cause:** An offer admits only peers near the sampled mean load. An evacuation raises the loads faster than the sample follows, so most batches were declined twice first. An idle holder also underestimated its usual latency (586 ms for 700), and took the difference for saturation.
- **Fix:** Above 300 ms an evacuation takes the first peer with capacity. Pacing begins at 1.5 times the usual latency.
- **Cost:** Such an evacuation spreads its load less evenly, up to the cap of three times the fair load. The same cases take 6.5 and 7 to 7.25 s in 12 seeds.
- **Test:** `TestSlowPathDelaysNeitherABacklogNorAnEvacuation`, `TestSlowRepliesSpreadAnEvacuationWithinItsLimit`.
