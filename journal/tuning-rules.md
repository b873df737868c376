# The tuning rules, in full

`docs/protocol.md` had grown to 8,200 words. A third of them were thresholds and tie-breaks that decide only how soon work is done. They hid the design from a new reader, and every tuning change outdated one.
The page now states each mechanism with its reason, and the limits that an operator meets. The code has the constants.

Deleting the rest would have removed the only place that lists these rules together, so here are those sections as they were at `3c467572`. They are not maintained.

## Rotation

A batch's **deadline** is just under one epoch after its arrival, and it starts as early as [the link](../docs/protocol.md#bandwidth) requires. Copies that arrive in a wave, such as an import
or an evacuation, get deadlines that are spread over the epoch, so the wave does not recur. A batch starts only if its group has just answered,
so in a split the objects that cannot move do not delay the others.

The receiver is drawn at random from the peers that are [present](../docs/protocol.md#absence) and [healthy](../docs/protocol.md#health). With parity, the sender first prefers the batch's [class](../docs/parity.md#stripes); a handoff has one class and one kind. It then prefers another failure domain, and a peer that did not just hold the batch.
It also prefers a peer that uses little more than the mean share of its **capacity**: the bytes that its uplink can send in an epoch.
If all decline, the least loaded takes the batch, so a slow link or `--max-upload` never stops a handoff. An evacuation whose replies are slow takes the first peer with capacity.
Preferences only order the candidates. Searches that find no receiver go on through all eligible peers, 256 at once and then 20 a second.
A receiver whose stream failed goes last for an epoch, for at least 2 minutes, and for as long as further streams fail.
If it has refused every stream for 10 s, a batch that has failed twice prefers even a receiver that it makes late. Any other receiver's failure gives it another turn. Only a refusal for space halves a batch, and its smallest copies then go first. Batches without a receiver, and long streams, leave slots to the others.

A witness hands off any copies of its group at once, also while rotation is paused.

A batch is about an eighth of a peer's fair load at most, and 2 MiB, or up to 8 in a long epoch. The leader steers smaller batches to one peer, from which they leave as one.

## Danger and stopping

**Danger** is durable until cleared. The peer refuses transfers and replicas, its leaders replace it at once, and it hands off
everything at the rate of its link. It serves reads and votes meanwhile. It repeats the report, and a departure, until two peers acknowledge it.
An **alert** is a signed order that puts many peers in danger.

**SIGTERM** marks the peer's record as stopping, and records nothing durable. The peer hands off its copies and seats while that makes progress, for at most `--stop-timeout`.
Each receiver's load is capped, and a successor takes at most twice its share of seats, so the last peers of a shutdown collect neither.
A stop never shrinks a group: the peer exits with a seat if it knows no successor, or if none of its groups changes for 10 s.

## Placing a store

The leader chooses the receiver. It first sends an `Offer` to random candidates, so the receiver has room and is on the leader's side of a split.
A large batch goes to a lightly loaded peer, and if possible to a dialable one, which spares the relays.
Rotation prefers a receiver that stays below two thirds of its storage, unless that one would be late or exceed the cap.
A receiver refuses a store that would use the storage that rotation and a storm need, on itself or on the last 64 peers that answered its offers. Full peers count, and those that are no longer eligible do not. Near that limit it first asks them for their current loads, on average at most one a second. After a restart it asks random peers. The client then halves its batch, and sends the smallest objects first.

## Bandwidth

One scheduler owns each peer's link, and needs no setting. `--max-upload` is only a ceiling. The transport applies it to all that the peer sends, with headers and acknowledgements.
Handshakes and control messages go first, and leave at least a fifth to streams. They may burst by 96 KiB, which streams repay.

- **Rotation** sends at a low constant rate, so that routers' queues stay empty. As many streams run as the deadlines need and the uplink carries, and one that would be late gets more.
  The pace of a large document leaves time for a second attempt. A slow uplink runs only as many streams as can have 16 KiB/s each, and at least two.
  A sender cancels a stream that stalls or that another receiver would finish much sooner. A peer declines streams that its downlink cannot carry, and all while its own handoffs are late.
- **An evacuation** fills the link with several streams, and ends the pace of those that are running.
- **Reads** get what rotation and relaying leave of the uplink, and little during an evacuation, also if the uplink is unknown. That limit is lifted while a trial shows that late or evacuating streams wait for their receivers and lose nothing to reads. Stalled readers leave their share to others. Of the 128 large reads that run at a time, the last 32 are disconnected after 1 to 2 s without progress, and resume at their offset. The excess is refused as `overloaded`.
  A client retries that, unless other reads of the same document are the cause.
- A peer **measures** its uplink with padding to a few others, once it is offered a load above 512 KiB, or 1 MiB by a store. A store waits for the first result, and is declined if it would be late and its client has 9 s left. The result survives a restart. Faster traffic raises it at once,
  whereas slow streams only cause a new measurement, also in an evacuation before it cancels one.
- On Linux the kernel tells whether bytes wait for the network. If they do not, the link counts as **unlimited** and is not paced, so a busy processor does not look like a slow link.

`custody_handoff_failures_total` counts failed handoffs by cause, and the log warns of a cause that recurs.

## Overload

Control and data use separate connections, a busy receiver refuses rotation before evacuation, stores take no slot from either, a busy leader
refuses new transfers before the commands that finish them, and reads have their own slots. Every queue is bounded.
Timeouts stretch and concurrency shrinks with the measured latency of replies, and dials, requests for hints and a leader's
notifications run a few at a time, so that retries and handshakes do not feed the overload. A search for a receiver waits for a free dial and tolerates a fuller peer, and a dial ends with its offer.

Even one handoff for each peer can saturate shared machines. So the slower the replies, the more a holder spreads the starts of its handoffs.
It spreads a whole load over at most 45 s, an evacuation over 10 s, and one under an alert over 60 s. A peer whose volunteer reports danger does not wait. Gossip slows down too, and optional handshakes and moves of seats wait.

A caller does not poll a group without a majority. One reachable, upgraded witness holds the request until it knows a leader, and the others are dialled rarely.
After a long outage, a holder resumes that group's rotation at random within 2 to 6% of the epoch.

## Reads beside slow or absent peers

`Locate` goes to the quickest witness, and is hedged. A holder stays connected to the leaders of its documents, and to a majority if it has few groups. If a read is redirected repeatedly, the leader briefly delays overwrites of the object.

The reads of a holder that seems to be away share one ping. They are refused if it fails, which can take 5 s, and also while it is late. It is late after 750 ms if the holder has just failed,
and after a few round trips if a witness lists the holder as [absent](../docs/protocol.md#absence). A distant holder can therefore be refused once in the seconds between its return and the end of its listing.

## Leaders

Followers campaign after the election timeout, or at once if the leader's connection breaks. Replacing a leader that is merely slow would only move its load,
so a follower that has recently seen long gaps between its leader's messages waits longer. So does a leader whose own replies are slow, before it steps down. Followers stop that once gaps above the election timeout, each within 30 s of the last, add up to 15 s. The heartbeats of idle groups travel as one digest for each peer.

A voter without a leader takes the commit index of a member that has applied a later configuration. A voter does not campaign while it writes its vote. After two terms without a leader the election timeout doubles, up to four times its length, so slow disks only delay an election.
A leader whose commits or snapshots are slow hands over to a voter whose measured uplink is at least twice its own.

## Witness repair

The leader replaces a witness that stays unresponsive, or is stopping, in danger, revoked or retired. It adds a learner, promotes it, and removes the worst voter.
A candidate that does not become a voter is tried last. Repair keeps two reachable peers outside the group, at least one of them dialable.

Unless `init` fixed their size, groups grow to seven voters at 40 dialable peers, and return to five after an hour below 30.
A peer that has run for a day more than nine times its absences has a **long uptime**. It is recruited first, until it has one share of seats more than the others.

A learner votes once it has caught up and has handed off its copies of the group. A lost group is worse than a voter with copies, so it is promoted with them in three cases:

- The group has fewer than 3 voters.
- The group would not survive another failure without its stopping voters, or a voter is in danger, and the learner has had 5 s.
- It is the third learner in a row that has moved no copy for 30 s.

If there is no successor for an evacuating or revoked witness, the group shrinks, to no fewer than 3. An unresponsive voter goes first if the rest would otherwise survive no failure,
but the last removal is that of the evacuating one.
A group also releases a healthy voter if at most one other peer is eligible, and an evacuating holder does not reach that one. It chooses a follower that answers the holder's ping.

About every 20 s the leader moves one replica, from the first of these that it has:

1. A **slow** peer, whose `--max-upload` or measured uplink is below 400 kbit/s, if three faster peers are outside the group. A slow peer is recruited, and leads, only for lack of others.
2. A failure domain with the group's majority, if a domain with at least two members fewer has a peer below twice its share of replicas.
3. A peer with more than its share.
4. A peer without a long uptime, for one with it.

A leader that keeps failing to recruit, beside a present candidate that it cannot reach, hands over to the next voter: after 45 s, or 10 s if a voter is evacuating.

If six witnesses stop answering a leader at about the same time, the groups begin their repairs 0.3 s apart, so a split that heals costs few snapshots. After a real mass loss, 1,024 groups
therefore wait 1 to 5 minutes, unless the peers are revoked, and those that would not survive another failure at most 92 s. A group that keeps five voters waits up to a minute to succeed one in danger.

While a learner is slow, the leader admits few new transfers except evacuations, so that the log leaves it a share of the uplink. A learner that makes no progress is removed. A witness in danger waits only briefly for its successor's snapshot. It is then removed first, if the other voters would survive one more failure
and two responsive ones are not evacuating. Until its successor votes, a group of five therefore survives one failure instead of two.

A removed witness keeps voting until at least half of the new configuration has durably applied the removal. A peer polls for at most eight such replicas at a time. A witness whose log
cannot be written stops responding, so that another leads.

## Reachability

**Dial-back.** A peer periodically asks a few others, over each IP family, where they see it and whether they can connect. It announces only the addresses that work, and has each probed every 20 s unless a caller has just connected.
That probe includes a handshake if the peer's source address has changed. While only IPv6 observers answer, a peer keeps its IPv4 address, updates its IPv6 one, and uses relays if neither can be dialled.
It is **outbound-only** until a check succeeds, and again after repeated failures. Its port is then still probed every 20 s. An observer at a public address that reports a foreign private source is behind a proxy, and has no vote. A peer that has IPv4 counts as dialable only if it is so with IPv4.

**Port mapping.** A peer behind a NAT asks its default gateway for a random port with NAT-PMP or UPnP. It keeps the mapping only if a dial-back then succeeds, and removes it when it stops.

**Relays.** An outbound-only peer stays attached to two dialable peers, and receives nothing without one. It is never a witness or a gossip neighbour. It is reached in three ways:

- A dialable caller asks through a relay to be dialled.
- For a handoff, another outbound-only peer uses IPv6, or TCP simultaneous open if both routers keep source ports. A sender offers only to peers to which it expects a path.
- Any other caller uses a **splice**: the relay forwards the bytes of a TLS connection between caller and callee. A read whose relay fails continues through the other: a failed splice closes the idle ones to that peer, and a reused one must echo a probe within 6 s. If nothing arrives on a spliced control connection for 30 s after a call, and for its timeout, the next request dials a new one.
  A relay acknowledges bytes before it forwards them, so the receiver of a spliced store reports its progress to the client.

Peers cannot connect to each other if they have no IP family in common, or if they share a router without hairpin NAT. A client behind such a router reaches the peer through a splice.

**MTU black holes.** A ClientHello has one full-size segment and one small one. If only the small one arrives, with three hosts, the peer or client reconnects with smaller segments, and `doctor` warns. Only Linux detects this.
