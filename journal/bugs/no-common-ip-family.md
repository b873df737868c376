# A client or joiner with one IP family does not reach every peer (partly open)

- **Found by:** An independent tester, on real processes.
- **Symptom:** Three refusals, with no wrong answer. A client without IPv6 cannot read from a dialable holder without IPv4. A client without IPv4 cannot read from an outbound-only holder whose two relays lack IPv6.
  A joiner or a new client without IPv4 reaches none of its contacts, although they are dialable over IPv6.
- **Cause:** A dialable peer has no relays, and relays are not chained. [Relays are chosen for IPv4](ipv6-relays-hide-a-holder.md). A contact has one address, and `invite` writes the first.
- **Fix of the third:** `invite` lists up to four contacts a second time, with their other address. That needs no new format: a client already tries each address of a peer, and a peer now takes a repeated ID as its second address. Files that `init` or an offline `invite` writes have only the first.
- **Why the others stay open:** The first needs a splice to a dialable peer through a third one with both families, which relays permit only behind the caller's own router. Reserving one relay for IPv6 would leave IPv4 callers without a second,
  or concentrate the load on few peers. Neither was built.
- **Way out:** Rotation moves the documents. With the IPv6 addresses of the contacts in its `identity.toml` or profile, a joiner or client connects; the tests do that.
- **Test:** `TestKnownIssueIPv4OnlyClientCannotReadFromAnIPv6OnlyHolder`, `TestKnownIssueIPv6OnlyClientCannotUseRelaysWithoutIPv6`, `TestInvitationAndProfileWorkWithOnlyIPv6`.
