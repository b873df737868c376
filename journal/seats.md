# Witnesses that stop and sleep

## Problem

SIGTERM handed off documents and leaderships, but no seats, because an early design had piled all of them on the last peers of a shutdown.
A clean stop of 20 of 60 peers therefore took the majority of one group in eight. Laptops do that every evening.

## How a leader learns of a stop

| Option | Result |
|---|---|
| The state "leaving" | A group without a successor shrinks for it, and the peer becomes ineligible, which raises every share during a shutdown. Not built. |
| A request to each group | A peer of a small archive has 430 seats, and must repeat each request at every new leader. Not built. |
| **A word in the record, also sent directly to each leader** | The ordinary repair does the rest. Other leaders avoid the peer as a successor, and earlier releases pass the word on. |

The word stays in the record after the exit. A peer that was cut short by a suspend is therefore replaced at once, and not after 30 s.

## When the peer gives up

The peer asks its own directory whether its leaders could find a successor, so a general shutdown needs no message and no timeout.
Only candidates that are dead and not yet listed as absent cost a wait: 10 s without a change in any of its groups, or 30 s if replies are slow.

The number of eligible peers falls during a shutdown, so a limit of twice their share would follow the pile upwards. The limit uses the highest number of the last hour.
Balancing had at first kept the present number, and one peer then got 41 seats of the permitted 40.

The first version was slow for another reason than snapshots. A stopping leader handed over to a voter that was stopping too, which refused, and the group then waited 3 to 6 s.
A leader now abandons that transfer when it sees the voter's word.

| 20 of 60 processes stop at once, on four shared cores | Groups without a majority | Until the last has exited |
|---|---|---|
| 64 groups, with the refused transfers | 0 | 7.1 s |
| 64 groups | 0 | 2.7 and 3.0 s |
| 1,024 groups | 0 | 8.7 s |

The other 40 then stopped together in 3 to 8 s. A peer with documents used to wait a minute for a receiver, and no longer does if all others are stopping.

## Removed replicas

A peer that returns from a night has a replica of each group that has replaced it. With 119 of them and no answers, it sent 294 polls a second in the simulator.
A backoff would have delayed `SAFE` after a split has healed. Eight polls at a time pace themselves by the link, and sent 29 a second.

## Uptime

| Measure | Result |
|---|---|
| Time since the start | A server that rebooted an hour ago ranks below a laptop in the evening. |
| Halving a credit at each restart | Three restarts for one upgrade cost more than a night. |
| **A credit that loses nine times each absence** | It grows only above 90% presence. A laptop that sleeps 3 hours never reaches a day. |

Only the last was built. The record has one bit, because each change is gossiped to every peer. A short uptime counts as one share of seats, so the preference ends by itself:
4 servers among 30 peers settled at 1.5 to 2 times the share. At first only repairs applied the preference, and a server could stay at 1.45 times the share, because laptops return without a seat and then rank equal. Balancing now applies it too.

## Seven voters

The gain is computed, not measured: at 5% churn an hour, the groups that lose their majority fall from 0.76% a year to 0.003%. A leader sends to six followers instead of four, and there are 40% more records.

The hysteresis needs no state, because a group's own size tells on which side it was. The permission is a field of the format order, and not a key of the profile, which earlier releases would refuse.
Those releases did not record whether `--witnesses 5` was typed or was the default. An existing archive with five therefore grows from `upgrade finalize` on, unless that has `--keep-witness-count`.

## Days without an operator

`TestArchiveNeedsNoOperator` runs with parity. A third of the peers stop together for 8 hours each night. In each hour 5% lose power for up to 4 hours, and 1% of those never return. The simulator counts the majorities every 30 s.

| Run | Power losses; for good | Groups without a majority | Failed reads |
|---|---|---|---|
| 24 peers, 2 groups of five, 30 days | 676; 8 | 0 | 36 of 82,053; every document was readable at the end |
| 48 peers, 4 groups of seven, stopped after 14 days | 648; 2 | 0 | 21 of 38,370 |
| 30 processes, 8 groups of five, 5 days of 95 s, with two kills each | 10; 5 | 0 | 0 of 17,082 |

I traced 26 failed reads to four documents. The holder of three had lost power within minutes of an overwrite, apparently before that version had a stripe.
A day of 48 peers takes 3 to 4 minutes, nearly all of it heartbeats and periodic checks, so the whole month ran only at the smaller size.
