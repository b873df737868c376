# A leader on a slow uplink kept a large group

- **Found by:** The promise checker on mixed links; see [slow-leaders.md](../slow-leaders.md).
- **Symptom:** Listings timed out, and witnesses in danger kept their logs for over 64 s.
- **Cause:** The leader sends every entry and snapshot, and Raft replaces it only when its heartbeats stop.
- **Fix:** While a commit or a learner takes over a second, a leader with a measured, limited uplink asks the voters for theirs every 30 s. It hands over to one with at least twice its rate. Unlike the [removed mechanism](../leader-link.md), this needs no pings, and CPU delay causes no transfer.
- **Still open:** If no voter has measured a faster uplink, a snapshot takes as long as its bytes need. Releasing the witness first would leave the group without a spare voter (`TestKnownIssueLargeGroupOnSlowUplinksReleasesWitnessesLate`).
- **Cost:** A transfer restarts a running snapshot, and refuses proposals for a moment.
- **Test:** `TestLeaderOnASlowUplinkHandsOverToAFasterVoter`, with rotation on and each message charged to its uplink.
