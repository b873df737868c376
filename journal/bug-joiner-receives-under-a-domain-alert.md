# A peer that joined an alerted default domain received documents

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A new peer behind an alerted router took dozens of documents in its first seconds, and `alert --domain --wait` exited with 0 beside them.
- **Cause:** Its first domain is its private address. It attached to relays after 1 s, which made it a receiver, but learned its public address only after 4 s.
- **Fix:** An unreachable peer whose default domain is a private address attaches to no relay before its first conclusive check.
- **Cost:** Such a peer joins about 3 s later, or after its router's answer to a port mapping.
- **Test:** `TestJoinerIsUnreachableUntilItKnowsItsDefaultDomain`.
