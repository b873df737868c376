# Finding and revoking credentials

## Revoking an administrator

All orders had the signature of one order key, and a restored profile had the ID of the lost one, so a stolen administrator's profile
could not be revoked. Refusing its connections is not enough: any peer relays orders, and that machine often has unused invitations.

| Option | Result |
|---|---|
| Refuse its orders from a serial on | The thief chooses the serial. |
| Keep whatever a table accepted before the revocation | Tables never converge, and a new peer cannot tell early orders from late ones. |
| Sign the current state again under a new key | Sends every revocation again, and voids the other administrators' concurrent orders. |
| **The authority's revocation lists the orders that stand** | Chosen. 16 bytes for each order; the result does not depend on the order of arrival. |

A table's digests have 64 bits, for which the signer could prepare a collision cheaply, so the list has 128-bit hashes.
A table does not know which IDs are administrators. The handshake does, so the rule that only the authority revokes one is applied there.

## The size of revocations

A year of 5% hourly churn among 12,000 peers is 5.3 million IDs. The signed orders must be kept for new peers. MessagePack needs 9 bytes
for an ID, so even a sorted array beside the orders would make 17. The IDs are now packed and sorted inside the order, and the index has only
6 bytes that lead to the order. `go test ./internal/core/directory -run '^$' -bench YearOfRevocations`, with one order of 600 IDs an hour:
14.9 bytes of heap and 8.7 of file for each ID, and 0.8 µs for a lookup. An order itself has about 430 bytes, so single revocations are not compact.
In memory the orders of one administrator share its certificate, which is most of that. Folding old revocations into a new order was rejected: a stolen key could
fold them, and revoking that key would then void them all. Every separately signed order therefore keeps its 64-byte signature.

## The list of credentials

A local file alone is lost with the machine, which is when it is needed. Everything in the directory would put a record for each volunteer who was
ever invited on every disk. So clients, who are few and otherwise invisible, are published sealed, and peers, which the directory lists anyway, stay local.

## Two peers with one identity

A different record of its own ID does not prove a duplicate: a restored or emptied disk sees one too, and must be able to return. Only an
answer from another process does. The check runs before the first announcement where it can, because afterwards the archive asks the wrong machine for documents.

## Review

By models that wrote none of the code, before wire version 2.

- **Data loss.** `revoke` took a holder for a client if the one directory that it had pulled lacked that peer, and skipped the check for objects.
  Fix: For an unknown ID, ask the groups. (`TestRevokeRefusesHolderThatItsDirectoryLacks`)
  Rejected: refuse an unknown ID while any group lacks a majority. That would block the revocation of a seized client during an outage.
  The chosen fix delays it by the reply timeout in that case, unless `--force` is given.
- **Leak of keys.** `renew` replaced a symbolic link to a profile by a copy with its keys, and left the target with the old certificate.
  Fix: Follow the link. (`TestRenewPathKeepsKeysAtTheTargetOfASymbolicLink`)
- Left at that time: `revoke` still cannot see a joiner whose objects are all in groups without a majority.
- Left at that time: A running gateway or dashboard does not load a renewed certificate. The operator guide says to restart it.
