# A leader of an earlier release misses the later success of a keyed delete (open)

- **Found by:** An independent tester of the core, with a recorded load during an upgrade, and a reading of the code.
- **Symptom:** A key fails and then succeeds. Another process gets the failure if it is true of the document again, and deletes again once the group has discarded the failure.
- **Cause:** A leader of `71a83a0` neither marks a replayed outcome nor searches the later request IDs of the key.
- **Attempt:** The client passes a failure that contradicts the record that it has read. That leaves these two cases.
- **Why it is open:** In both, the client gets the same replies as for an unused key. It could examine the other 255 IDs only by sending a delete with each, which records a failure for it and so uses up the key. Refusing every keyed delete under such a leader would break a partly upgraded archive.
- **Test:** `TestKnownIssueEarlierLeaderMissesTheSuccessOfAKeyedDelete`.
