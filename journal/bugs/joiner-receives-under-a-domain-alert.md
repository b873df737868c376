# A peer that joined an alerted default domain received documents

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A new peer behind an alerted router took dozens of documents in its first seconds, and `alert --domain --wait` exited with 0 beside them.
- **Cause:** Its first domain is its private address. It attached to relays after 1 s, which made it a receiver, but learned its public address only after 4 s.
- **Fix:** An unreachable peer with a default domain attaches to no relay before the first check that an observer answers.
- **Found in the first fix** by an independent tester: It waited for a conclusive check, which a NAT with a pool of public addresses never allows, so such a peer stayed unreachable. It also waited only with a private address, which omitted carrier-grade NATs.
- **Limit:** While observers disagree, a peer has no public address, and its default domain stays its own. An alert on one address of the pool does not cover it, but [`--wait` names it](alert-misses-a-peer-behind-a-nat-pool.md).
- **Cost:** Such a peer joins about 3 s later, or after its router's answer to a port mapping.
- **Test:** `TestJoinerIsUnreachableUntilItKnowsItsDefaultDomain`, `TestPeerWithInconclusiveChecksAttachesToRelays`.
