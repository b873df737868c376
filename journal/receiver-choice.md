# Receiver choice: random, with a dial when needed

## Problem

A receiver drawn from all peers is rarely connected, so a handoff pays for two TLS handshakes with it, one for control and one for data,
at 0.8 to 2 ms of CPU each. A small pool of receivers keeps those connections open, but whoever watches a peer's connections then knows where its copies go next.

## Options

- **Random.** Each handoff draws a uniform sample from the directory. A connection stays open for 60 s after its last use.
- **Pool** (`7f20aec`). A peer offers first to eight peers, in random order, and replaces the oldest after every eight handoffs. If all refuse, it draws as above.

## Measurements

`custody bench --peers 600 --groups 128 --objects 120000 --epoch 60s --reads 150 --writes 2 --warmup 30s --duration 40s`, in turn, on a 32-vCPU
guest with a load average of 200 to 700 from other work. Each peer hands off a batch about every 5 s, ten times as often as at the intended scale.

| Three runs | Random | Pool |
|---|---|---|
| CPU per peer, % of a core | 0.83, 0.80, 0.81 | 0.67, 0.80, 0.67 |
| Resident MB per peer | 26.7, 27.0, 26.2 | 25.9, 25.6, 25.3 |
| Connections per peer | 116, 112, 113 | 74, 75, 77 |
| Fullest peer over the mean | 2.55, 2.56, 2.62 | 3.92, 3.91, 3.54 |
| Candidates for the next holder | about 590 | at most 8 |

The number of candidates was chosen, not measured. The mean load is only 200 objects a peer, so the fullest peer is high in both.

## Choice

Random. The pool saves a third of the connections, 1 MB and at best a fifth of the CPU, and gives away six of nine bits about the next holder, or ten and a half of
thirteen and a half at 12,000 peers. It also balances worse; probably a peer that is in many pools keeps receiving.

The saving shrinks at the intended scale. A peer with 3,333 objects and a 10-minute epoch sends a batch about every 46 s, so two handshakes cost about 0.01% of a core,
both ends together. Each pool member would be used once in 6 minutes, long after its connections had closed, unless the peer paid for keep-alive traffic.
