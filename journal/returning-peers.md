# Peers that return, and what a client knows

The renewal of leases is superseded by [gossip-budgets.md](gossip-budgets.md).

## The problem

With 12 of 30 peers revoked, their groups recovered, and the 12 then started again, they formed a second archive. They were refused in the
handshake, so they never learned why, and a client took the directory from whichever peer answered first. `TestRevokedPeersThatReturnFormNoSecondArchive`
loses acknowledged stores on the earlier code. The same directory put all 30 addresses into every reader's cache.

No rule can be complete. Peers that reach only each other see the same whether they were revoked or the others have failed.

## Options

| Option | Result |
|---|---|
| A peer serves only after a majority of all peers has confirmed it | Not built. A peer that restarts on the smaller side of a split could not resume, and after a week of churn no majority exists. |
| A signed lease that the administrator renews | Not built. Safety would depend on clocks, and the archive on the administrator being online. |
| The client trusts the first view | The simulator finds a wrong answer within 130 seeds. |
| The client takes the first three views | A wrong answer within 1,300 seeds: the returning peers can be the nearest. |
| The client waits for every contact | Not built. One silent contact would add the whole timeout to every command. |
| Each peer says whether it reaches most of a fixed sample, and only three such views end the wait early | Chosen. A healthy archive pays one parallel round trip, and only a client that sees isolated peers waits. |

The peer's own check closes the common case, a return with a working network, before it answers anybody. Without it a resumed leader answers the requests
that waited during its pause. It holds back only group requests: an election among uninformed peers harms nobody, and dropping votes would delay every start.

## What the simulator found

- A check ran only when a gossip link broke. Isolated peers whose links all stayed among them called themselves connected: 1 of 1,500 seeds. Now any failed exchange starts one.
- A long-lived client that had compared views just before a recovery stored into the old generation: 7 of 3,000 seeds. A shorter interval would only narrow that.
  An isolated witness now marks its answers, and such an answer needs a comparison that began after the request.
- A peer that learned of its revocation between the prepare and the stream still sent the copies.
- A comparison whose requests a partition had dropped held back every answer for 30 s after the heal. It now asks again.

Reading found two more. The router checked the generation of every reply except a refusal, so "not found" from an old generation passed.
And a sample must include absent peers, because an isolated minority reports all the others as absent.

## Calls in a split

A peer repeats its check of 16 calls at most every 5 s, whatever the size of the archive. In a 60/40 split of 200 simulated peers, over 2 minutes, that was 2.16 calls
per peer and second on the smaller side, and 0.64 on the larger. After three failed checks a peer now asks two unresponsive peers at a time: 0.7 on the smaller side, with 100 peers (`TestStandingChecksStayRareInASplit`).
A connected peer keeps the full check, because noticing its isolation late can cause a wrong answer.

## Leases

Those rules left three windows, which `test/simulator/lease_test.go` opens by recovering a group right after its witnesses are cut off. Each gave a stale read within two seeds:
witnesses that still counted as connected, a comparison from before the recovery, and a client that skipped the comparison because its last one had reached too few peers.

| Option | Result |
|---|---|
| A comparison after every request, and a check after every comparison | Not built. It needs no clock, but up to 85 calls and two more round trips for a read. |
| Renew a lease only when a client asks | Not built. A one-off command in a quiet archive would wait for 16 handshakes. |
| Each peer reports the remainder of the leases that it granted | Not built. It would save the wait after a loss hours ago, for more state on every peer. |
| **A lease of 30 s, and a recovery that waits 32 s between its last fence and the opening** | Chosen. Any valid lease or comparison is then later than the fences, and one informed answer exposes the old generation. |

Renewal costs 16 calls per 22 s on each dialable peer, also when idle, and keeps those connections open. Failed gossip no longer starts a check, so a split costs no more: 0.75 calls per peer and second
on the smaller side and 0.72 on the larger. A client that reaches fewer than three connected peers now waits for a comparison after each request, at least 1.5 s if a contact is silent.
Safety depends on clock rates, but only while revoked peers run during a recovery.

Two tests then failed in which a holder avoided a healthy witness. A call of the first check, lost at the start, timed out 10 s later and made that witness suspect. These timeouts no longer do.
A first version drew the renewal age at random. That shifted one seed into two split votes in a row, and one into a group that stayed at four voters after two alerts, which [a fault of the simulator](recovery-verdicts.md#the-group-that-stayed-at-four-voters) explains.

A review found that the age of a comparison counted from its end. One that spanned a pause or a suspension of the client passed for new, with views from before a whole recovery.
It must now also have started at most 20 s before the request (`TestComparisonThatSpansAPauseConfirmsNoLaterRequest`).

Two findings of that review come from reading alone, and remain:

- The outcome of a store arrives through its receiver, without the mark of isolation. If an upload to revoked peers outlasts a whole recovery, its client relies on its last periodic comparison.
  A client that was cut off with them until seconds before the commit can take the store for saved.
- A lease never makes a group refuse, but each read that an isolated witness confirms costs a comparison and a second request to the holder.
  On the larger side of a 60/40 split, 28% of the peers are expected to reach at most 8 of their 16.

## Absences after a recovery

`--accept-loss` was needed only without a survivor, and not for revoked witnesses. But no survivor can know that it has the last store, and a witness can be recruited while it has copies.
The simulator answered "not found" for an acknowledged store beside an outdated survivor. Now every peer that was revoked unasked counts. The price is that nearly every recovery needs the option.

## Addresses

A lookup by peer ID would let a client pull the directory one entry at a time, so addresses travel only with the replies that name their peers.
Cached routes would save a round trip, but would put up to 5,120 witnesses on the disk. A contact passes the first `Locate` on instead.
A one-off `get` with no cache takes 10.2 to 11.3 round trips (11 runs, 24 peers, 200 ms): 3 for the views, 2 or 3 for the `Locate`, and the rest at the holder.

## Salvage

The administrator could have read the copies and stored them again. That changes their versions, passes them through one more machine, and needs a dialable peer.
With a signed order the revoked peer makes every connection, and an ordinary handoff checks the digest and loses against any later write.
