# The handover of seats, or a reboot, stopped most groups on slow uplinks

- **Found by:** Independent testing of volunteers' links.
- **Symptom:** Seven of 16 peers stopped cleanly on 2 Mbit/s, and 560 to 780 of 1,024 groups gave no answer for minutes. Peers in danger did the same. After a common reboot at 1 Mbit/s, reads were refused for 4.5 minutes.
- **Cause:** Each group decided by itself, so a peer began 64 replacements and transfers of leadership, or 320 restart polls, at once. They share the control connections with heartbeats. Their timeouts repeated them, which kept the uplinks full.
- **Fix:** The leaderships of a peer share 8 slots for recruitments, removals and transfers, and danger and groups at risk go first. Its replicas share 16 slots for polls. Both counts shrink as replies become slow, and a slot expires beside a silent peer. Bounding only recruitments and transfers was not enough: the early removals for five peers in danger still had 8 of 20 reads refused.
- **Cost:** A handover takes at least one round of commits for every 8 groups of a leader. Beside a dead voter, a round of polls for 320 replicas takes 10 s. At 1 Mbit/s, six of 16 peers hand over their seats in about 100 s, and the reboot takes 35 s. A simulated leader's queue still reaches 3.7 s with five peers in danger, mostly with Raft messages.
- **Test:** `TestSeatsOfAThirdOfThePeersMoveOnSlowUplinks`, `TestManyGroupsResumeAfterARebootOnSlowUplinks`
