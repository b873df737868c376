# Fault harness

All figures are from one 32-core machine that other jobs kept at a load average of 100 to 500. They show that the
mechanisms work; they are not benchmarks.

## Cutting a peer off without root

A proxy in front of a peer sees its inbound connections, but its outbound ones arrive at other peers' proxies, which must
know who is calling. TLS 1.3 encrypts the client certificate.

| Option | Result |
|---|---|
| Find the caller's process from its source port in `/proc` | Not built: a scan of every peer's descriptors for each new connection. |
| A SOCKS proxy per peer | Not built: a product feature that only tests would use. |
| One loopback address per peer, and peers dial from the address that they listen on | Chosen. The transport needed that rule anyway on multi-homed machines. An archive then needs one port, reserved by one listener, so concurrent test processes cannot collide. |
| nftables in a private network namespace | Added later for large splits, behind `--packet-filter`. Not the default, because it needs `nft` and user namespaces. |

The proxy holds bytes and the end of a connection while a link is cut, and delivers them at the heal, so tests also see delayed messages.

I expected the proxy to serve 100 peers too. In a 60/40 split under 3,000 reads/s it used 17,000 to 18,500 descriptors in one
run, and passed the limit of 20,000 in the next. Its listeners stopped, and the run reported 92,404 overdue objects that were
the proxy's doing. A run now ends at the first such failure. With the packet filter the same split had no overdue object on the
side of its majority, and was cleaned up 6.1 s after the heal.

## Stopping at a step

Build tags would leave hook calls in the protocol code, and a proxy cannot see steps inside TLS or between two fsyncs.
`go build -overlay` compiles copies of the sources with a call inserted at the entry of eight functions, found by name with
`go/parser`. A renamed function fails the build with a message that names it. The first peer to reach an armed step claims a
file by renaming it, and blocks until the test has injected its fault.

A fault lasts until a condition holds, not for a time: until the group has resolved the interrupted transfer, and the document
either rotates without the victim or is stranded on it.

The 153 cases and the other fault tests took 88 s, and passed on their first run. To learn whether they can fail, I planted bugs:

| Planted bug | Caught by |
|---|---|
| The sender wipes when its stream fails | `TestInterruptedHandoff`, receiver killed, paused or cut before it writes keys (the three cases that I ran) |
| The receiver wipes when its commit times out | `TestReceiverCutOffAfterCommitKeepsItsCopy` |
| A holder serves its copy when the group does not answer | `TestReturningHolderWipesReplacedCopies` |
| Evidence of a rollback is ignored | `TestWitnessWithLostDiskDoesNotVote`: a stale `stat` |
| Obsolete copies are never wiped | `TestDangerWaitLeavesNoCopy` |

These tests cannot catch a missing fsync, because a killed process keeps its page cache.

The rotation test first recorded only 516 operations across 58 kills: its eight clients spent the outages retrying. With a 1 s
timeout it records 3,300 to 6,000.
