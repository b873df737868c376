# Active hours, monthly traffic and the suspend hook

## Problem

A volunteer could limit only a rate. A metered link needs a total, and a shared one needs hours. Both must cover gossip, seats and relaying, which no storage limit bounds.

## A pause is a stop

| Option | Result |
|---|---|
| A new state in the record, with the process online | Gossip and pings go on, which is up to 18 kbit/s on a peer without a seat. Not built. |
| A gate in the transport | Every timer of the core would keep failing, and each component would need a way back from its stop. Not built. |
| **The process stops the peer, and later starts a new one** | The handoffs are those of SIGTERM, and no socket remains. The process keeps the lock, and answers `danger` and `doctor`. |

A paused peer is normally empty, and then hears no alert. One with documents [polls for it](bugs/paused-peer-hears-no-alert.md).

## The month

Shaping to the mean rate was rejected by arithmetic: 10 GB a month is 15 kbit/s, at which a read of 200 KB takes almost two minutes. Instead the peer limits what it *holds*, to what the rest of the month can rotate.
The mean rate only decides whether it is a witness or a relay. A ceiling of 50 times that rate bounds the traffic between two checks, so the transport needs no quota.

The saved count runs ahead of the real one, by 10 s at that ceiling. A crash therefore overstates the month by 0.01% of a large limit, and an unreadable file counts as a full month.

With a limit of 12 MB, a flood of reads and one SIGKILL, the interface of an emulated home had carried 8.8 MB when the peer paused without a copy, and 644 bytes in the next 20 s.
Two later runs on a saturated machine kept the limit, but paused with copies. My wrong guess was that the padding of other peers' measurements had used up the reserve.
Both had ended after exactly 8 s, the test's `--stop-timeout`. That flag now counts only from a signal, because a large load may need longer before a pause.
Padding was indeed unbounded, though: one stream may have 12 MB. Senders now avoid such a peer, and it refuses more than 0.1% of its month, which still lets 1 MB arrive.
The margins are 2.7 MB of so small a limit, and 2% of 100 GB. Nothing bounds the connection attempts of other machines to a paused peer.

## Suspend

A unit before `sleep.target` is not enough. NetworkManager disconnects as soon as logind announces the suspend, and a delay inhibitor holds neither it nor, by default, the suspend for more than 5 s.
It does wait for its own `pre-down` hooks. The same script therefore runs from both places: the first keeps the network up, and the second keeps the machine awake.

The units pass `systemd-analyze verify` of systemd 252, and the script is tested beside stand-ins for `systemctl`. Neither has run on a machine that really suspends.
