# The handshake

## Problem

A plain TLS client got a peer's certificate, with the IDs of the peer and the archive, because a TLS 1.3 server sends its certificate first.
Every ClientHello had `custody-control/1` as its ALPN protocol. Revoked and expired callers were refused in the handshake, so a revoked peer
never learned why, and an expired one could not be renewed. 1,000 silent connections a second took all 512 handshake slots, and every read failed.

The fix could add no round trip, and no secret that the existing identity files lack.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| An anonymous certificate, and the identities afterwards | One more round trip, or the client reveals itself to whoever has the address. |
| A throwaway certificate that carries the real one, encrypted | Its shape marks a peer in a scan, and each stranger costs a key exchange. |
| Encrypted Client Hello under a derived key | Three or four more X25519 operations, and a public name in plaintext. |
| A proof in a record before or after the ClientHello | No TLS client sends that, so an observer could match it exactly. |
| A proof in the client's random value | It must cover the key share, which `crypto/tls` generates later, and it would rely on the order of reads from `Config.Rand`. |
| **A masked token as the server name, replaced below `crypto/tls`** | Chosen: one HMAC on each side. |

The key is the authority's public key. Version 1 sent only leaf certificates, and an Ed25519 signature does not reveal its key.

With a token for the whole archive, a revoked laptop could still scan for volunteers, and so could anyone who replays one recorded
ClientHello. The token therefore covers the ID of the addressed peer, and a wrong ID gets the same alert as a stranger. That has two costs: a client
can no longer tell another archive from another peer, and `keys restore --contact`, which knows no ID, needs a second kind of token, signed by the CA key.

## Measurements

`go test ./internal/network/transport -run '^$' -bench Handshake -cpu 1`, both ends, alternating, on a shared and busy machine:
1.74, 1.46 and 1.12 ms before, and 1.56, 1.49 and 1.42 ms after. The noise exceeds any difference.

With 1,000 silent connections a second for 3 s, 71 of 71 one-off reads succeeded. Before, a read was refused.

## What went wrong

The first test of an arbitrary `net.Conn` used `net.Pipe` and hung: the acceptor echoes a probe frame while the caller is still
writing. The connection must buffer a few bytes, as TCP and a relayed splice do.
