# A suspended client believes restored witnesses (open)

- **Found by:** An independent tester of the comparisons of views, on real processes.
- **Symptom:** Gateways were suspended for 80 s while their groups moved and the five founders were restored. 8 of 12 then called only the founders, although they reached all nine peers. They served overwritten versions, and their acknowledged stores were lost.
- **Cause:** A comparison starts with the five peers that last answered, and ends once they have confirmed their leases. Restored peers that are most of their own directory do so after 30 s.
- **Tried:** In a build overlay, every comparison asked all candidates. That closes the case, but brings every client back to the shared contacts of the profile: `TestClientsLeaveTheContactsOfTheirProfile` fails.
- **Not tried:** Asking all candidates only in the first comparison after a suspension or an outage. No rule helps a client that [reaches only the restored witnesses](restored-witnesses-answer.md).
- **Test:** `TestKnownIssueRestoredWitnessesAnswerASuspendedClient` shows the wrong read. Its restored witnesses reach no receiver, so it shows no lost store.
