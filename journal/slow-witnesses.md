# Witnesses on slow uplinks

## Problem

One of 48 peers had `--max-upload 80kbit/s`, and witnessed about 100 of 1,024 groups. It sent 150 to 224 kbit/s, and its documents were unreadable.

I could not reproduce the unreadable documents with the flag alone, because the limit then covered only documents. With its link shaped to 80 kbit/s by `tc`, all 25 of its documents
stayed unreadable for the 4 minutes of the run. Heartbeats are the cause: 38 kbit/s to 6 peers, and about 200 to 47.

## How a leader learns of it

| Option | Result |
|---|---|
| The peer refuses replicas | It keeps the seats that it has. With the fewest replicas it would be every leader's first candidate: about 50 probes a second, each with a handshake. Not built. |
| A fault in its record | It would hold no document either. Not built. |
| A new field in its record | A peer of `c229af4` drops the field, and two tables then have different digests for one revision. Not built. |
| **A word in the record's software version** | Every release passes it on. |

## The rule

Below 400 kbit/s a peer is slow. By extrapolation, heartbeats peak at about 260 kbit/s, on 90 peers. One constant is easier to explain than a number of seats for each rate.

Slowness only orders the candidates, so an archive of slow peers still repairs its groups. A slow voter is moved only if two fast peers stay outside the group, because the slow one would otherwise hold half of its documents.

The move first shared the 20 s timer of balancing. Each new leader restarts that timer, and beside peers that kept restarting a slow peer kept 49 of 64 seats. It now begins at once.

## Results

One run each, with 48 peers, on a busy machine, and before the move began at once.

| Build | Link | Its documents |
|---|---|---|
| This rule alone | Shaped | Unreadable after 4 minutes. It had lost its seats, but 84 removed replicas kept the link full with their polls. |
| With a limit on all traffic, and polls that slow down | Only limited | No seat after 66 s; all readable after 114 s |
| The same | Shaped | No seat after 66 s; all readable after 139 s |

A later run also stopped and restarted a third of the peers, at a load average above 100. After 3 minutes, 20 of its documents were still unreadable, and `status` then said OK.
It had counted the seats in the directory, which end before the peer deletes its replicas, and now counts the replicas that the peer reports. That run timed out, and was not repeated.

My wrong guess was that losing the seats ends the traffic. A removed replica is deleted only after a poll, which needs the same link.

## What remains

A peer measures its uplink only once it is offered a load, so a slow link without `--max-upload` can stay unknown.
