# Store placement: the leader asks before it chooses

## Problems

**A split refused stores that had a majority.** In `custody bench --peers 100 --scenario split --packet-filter --objects 333300 --epoch 60s --reads 300 --writes 10`,
143 of 500 stores failed with "no receiver accepted the store". With 30 peers and 16 groups it was 83 of 351.

The leader drew the receiver from the directory, which says nothing about reachability, and it never called that peer, so it never came to suspect it.
The client reaches both sides. A receiver on the far side therefore took the bytes, answered the client's pings, and waited 8 s for its `Commit`,
which is longer than the benchmark's timeout of 6 s. If that receiver was the group's collector, the following stores went to it as well.

**Stores ignored load.** After a bulk load the fullest peer had 1.7 to 2.1 times the mean. A batch has 256 objects, so a peer with 1,000 gets about four, at random.

## Choice

The leader sends an `Offer` to candidates before it proposes the store, with the hedged search that handoffs use. An answer shows that the peer
has room and can reach the leader, and it reports the peer's load. The offer usually opens the connection that the `Commit` needs anyway.

Not built:

- **The receiver refuses if its group is silent.** Each wrong draw costs the client a timeout and a log entry, in series. Offers double every 0.7 s.
- **A load limit, as for handoffs.** The limit comes from the leader's own record count. An import loads one group after another, so that count starts at zero however full the peers are.
- **A reservation with each offer.** Three of four would be unused, as would that of every store whose precondition fails, and 24 of them make a peer refuse rotation.

## Balance

Fullest peer over the mean at 1,000 objects a peer, `custody bench --epoch 10m --reads 0 --writes 0` on 6 cores of a busy machine. One more batch is 0.26.

| Each row adds to the one above | 20 peers, 16 groups | 100 peers, 26 groups |
|---|---|---|
| Random | 2.05, 1.67 | 2.04, 2.05 |
| The least loaded of four, waiting 50 ms for the rest | 1.23, 1.54 | 1.54, 1.28 |
| The winner is told, and counts the batch before it arrives | 1.28, 1.76, 1.62 | 1.28 |
| Waiting 300 ms | 1.28, 1.28, 1.50 | 1.28 |
| Waiting 250 ms; the winner refuses if its load has grown, and the leader searches again | 1.16 to 1.28 in six runs | 1.28, 1.28 |

I expected four choices to be enough. But concurrent searches all see the same empty peer, and only a check at that peer orders them.

With 300 peers, 26 groups and a million objects: 1.92 before and 1.23 after, at 113,900 and 110,600 objects/s (one run each).
No peer is drawn more often than four times the uniform rate in one search, and the candidates are drawn anew for each.

## Cost

Load rate in thousands of objects a second, 200,000 objects on 100 fresh peers, 32 shared cores, alternating:

| | Runs | Median |
|---|---|---|
| Random | 157, 111, 151, 125, 114, 115, 113, 76, 121 | 115 |
| Four choices | 133, 110, 111, 126, 120, 155, 131, 70, 107 | 120 |
| One offer, and three more only if that peer is above the leader's fair load (last six rounds) | 117, 114, 111, 89, 67, 84 | 100 |

The last row was meant to save handshakes. It balanced as well but was slower in every round, probably because it puts two cold dials in series.

A small store compares nothing while the archive is small, and follows its group's collector. An offer for each cost about 6% of the peers' CPU in the S3 benchmark,
so an acceptance is trusted for 250 ms. A store in that window, like one in flight when a split begins, can still wait for the `Commit` timeout.

If no candidate answers, the leader proposes the store anyway, because that entry also resolves earlier attempts. The first version did so after the
search's own 5 s, which is as long as a follower waits for a forwarded request; a simulated store then never succeeded. The limit is 3.5 s.

A peer of an earlier release treats the leader's offer as a reservation, which it keeps for 10 s, and reports no load.

## Review

By models that wrote none of the code, before wire version 2.

- Left at that time: Any peer can send the `Offer` of a store, and any writer can name a leader in its stream header. Both only steer preferences.
