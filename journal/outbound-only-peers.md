# Outbound-only peers

## Problem

A peer had to be dialable. With half of 24 peers behind routers that forward no port, `ebe09b5` made 3 handoffs a second where 133
were due ([home-network.md](home-network.md)).

## Decisions

**The record says how a peer is reached, and the transport picks the path.** The core knows three things: a peer with no path is
not eligible, a sender offers only to peers to which it expects a direct path, and a witness must be dialable. Finding out by
trial would cost a timeout for every pair behind symmetric NATs. A dial-back shows for free whether a router keeps ports.

**A splice is TLS inside TLS.** The alternative was to hand the raw socket over after the relay's handshake. That saves the relay two
ciphers, but crypto/tls may read past the end of a record, an observer would see two handshakes on one connection, and the same bytes
would appear on both sides of the relay. As ordinary connections, both legs also count in limits and end at a revocation.

**A spare leg waits at each relay, and the ClientHello follows the request at once.** By count, that takes a spliced read from about 12 round trips
to 8, against 5 for a direct one. Measured with the lookup, at 70% outbound-only, the median is 7.6 to 9.0, against 6.3 for direct reads of `ebe09b5`.
Multiplexing over the attachment would save the legs' handshakes, but needs flow control of its own, and one lost packet would delay every read.

**A reversal has one handshake.** The callee dials as the TLS client, and then the two swap roles.

**Two checks.** A full dial-back costs up to 12 handshakes, so it runs every 10 minutes. A bare TCP connection every 10 s, requested on an open
connection, notices a closed port. Two failures in a row are needed, because a false verdict replaces a witness.
A review noted that the rule against private addresses stops only mistakes: a peer, even an expired one, can announce any address and then ask for a dial-back to it.
Archives on one LAN need such dial-backs, so it remains a limit of the threat model.

**Port mapping waits for evidence of a NAT.** The peer sends nothing to its LAN until observers have seen it at a global address other than
its own, and have failed to connect. So no server, development archive or test on loopback ever does.

## Measurements

`bench --links home --peers 40 --outbound-only 0.7 --sizes 4k --epoch 20s --objects 13333 --warmup 60s --duration 60s`, at `76bf525`,
seeds 1 to 3. The clients are outbound-only too. No run had a failed transfer, a refused read or a violation.

| | 80% of the routers keep ports | None does (`--symmetric-nat 1`) |
|---|---|---|
| Bytes on outbound-only peers | 68.4%, 68.3%, 68.2% | 49.3%, 51.8%, 52.5% |
| Fullest peer over the mean | 1.26, 1.27, 1.24 | 3.83, 2.74, 3.23 |
| Longest hold duration, s | 22.0, 21.6, 21.1 | 22.6, 21.8, 21.9 |
| Read p50, ms | 466, 466, 447 | 466, 392, 410 |

Without simultaneous open every second holder must be dialable, so half the bytes is the limit for equal hold durations. No rule
steers batches towards outbound-only peers: the dialable ones are above the load limit, and refuse. That has a price. An outbound-only
sender gets eight refusals before it lifts the limit, which probably explains the shares above 50%, and then takes any dialable
peer, so the fullest holds 3 times the mean where 1.67 is possible.

With lognormal documents (30 peers, 70% outbound-only, a 60 s epoch, one run on an overloaded machine) the fullest peer had 1.33 times
the mean, and reads took 1.2 s and 5.1 s at p50 and p99. In a storm, five peers needed 1.5 to 1.6 times bytes ÷ goodput.

## What went wrong

- In an archive listed by IPv4 no observer has an IPv6 address, so nobody could learn its own. A peer now also proposes the public
  address of its interface.
- All certificates can expire in one second. A peer must then attach to an expired relay, or it can never be renewed.
- Recruitment needs three peers outside a group to answer, which a small archive with few dialable peers lacks. Outbound-only peers that can
  rotate among themselves now count.

## Not done

- A relay that vanishes silently in the middle of a read costs a stall timeout, as a direct holder does.
- Stores to outbound-only peers pass through relays, so a bulk import loads the dialable peers' uplinks.
- A peer with only IPv6 cannot reach one with only IPv4.
- The simulator has no NAT. These paths are tested on real processes only.
