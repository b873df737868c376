# A suspended client believed restored witnesses

- **Found by:** An independent tester of the comparisons of views, on real processes.
- **Symptom:** Gateways were suspended for 80 s while their groups moved and the five founders were restored. 8 of 12 then called only the founders, although they reached all nine peers. They served overwritten versions, and their acknowledged stores were lost.
- **Cause:** A comparison starts with the five peers that last answered, and ends once they have confirmed their leases. Restored peers that are most of their own directory do so after 30 s.
- **Fix:** A comparison asks every candidate if the last successful one began 20 s ago or more. A running client compares every 10 s, so it meets restored peers during the 30 s in which they answer as isolated.
- **Rejected:** Asking all candidates in every comparison. That brings every client back to the shared contacts of the profile: `TestClientsLeaveTheContactsOfTheirProfile` fails.
- **Not enough:** With only that rule, the client refused for good. It knew that a newer route existed, but fetched routes from the peers that had answered last, which were the restored ones. It now asks the peer whose view showed the newer route.
  And the age must count from the start of the last comparison, because one that spans the suspension ends after it.
- **Still open:** No rule helps a client that [reaches only the restored witnesses](restored-witnesses-answer.md), or that obtains its first route of a group from them.
- **Test:** `TestClientFindsTheCurrentWitnessesAfterASuspensionOrAnOutage`.
