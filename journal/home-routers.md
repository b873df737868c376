# Routers without hairpin NAT, and MTU black holes

Both faults were reproduced with six peers in network namespaces. Handshakes and pending dials are scarce in an overload or a split,
so each fallback needs evidence that neither of those produces. The rejected options were not built.

## Hairpin NAT

A client in the LAN of a dialable peer failed to read 16 of 50 documents. It now reads all.

| Option | Verdict |
|---|---|
| Announce the LAN address | Enlarges every record, and clients in other homes would dial their own 192.168.1.x. |
| Keep relays for every peer behind a NAT | Two attachments for each, probed every 5 s, for a rare case. |
| Ask for a splice after every failed dial | Absent peers would use up any budget. |
| **Ask for a splice only if the callee has the client's public address** | Chosen. It costs one handshake in 5 minutes, only for a client behind a NAT, and only after a failed or stalled TCP connect. |

The relay checks the address too, and opens the leg by sending the same `Splice` to the callee, so there is no new message kind.
The first version failed about half of its runs: a client dials its contacts before it has a connection to ask on, and the backoff of that dial then failed its pings.
The first connection now ends such a backoff.
Peers do not use the fallback: many can share one address, and their slow dials would cause more dials.

## MTU black holes

Behind a router that silently drops packets above 1,492 bytes, a peer neither served nor evacuated. It now is `SAFE` after 6.5 s.

| Option | Verdict |
|---|---|
| Always use small segments | More packets on every healthy link. |
| `net.ipv4.tcp_mtu_probing` | Needs root, and has no socket option. |
| Shrink after a timeout | A split and an overload cause timeouts too. |
| **Read `TCP_INFO` of a failed handshake** | Chosen. The ClientHello has 1,512 bytes. A black hole delivers its second segment and never its first; a split delivers neither, and an overloaded peer's kernel acknowledges both. |

The first version only counted three hosts among ordinary dials. It failed its test, because the peer had two possible receivers.
The first such handshake now triggers the dial-back, at most once a minute, whose three dials confirm or refute the suspicion.
The read that meets the black hole first still fails. A later one succeeds.

## The second address

Only the first address was probed every 20 s, so a failed second one stayed announced until the full check, up to 10 minutes later. Both are now probed, which costs a dual-stack peer
one more control connection and one TCP connection every 20 s. `TestSecondAddressIsWithdrawnWhenItFails` takes 28 s with its setup. The only peer of an archive with an address of that family has no observer, and still waits for the full check.

## A witness's idle traffic

With 12 peers, 1,024 groups of five witnesses and no documents, each peer's interface carried 43.5 to 45.8 GB a month in both directions together,
extrapolated from three samples of a minute, with Ethernet headers.
