# Telling a command's own link from an outage

## Problem

A timeout does not say whose fault it is. Commands that ask 1,024 groups or thousands of peers caused their own timeouts, and reported them as failures of the archive.
On 24 healthy peers behind 256 kbit/s, `ls` failed after 105 s with "no majority" in 868 groups, and marked 17 of its 171 rows `holder_unreachable`. `verify` printed "0 unreadable" for 29 of 1,000 documents.

Each command had its own remedy: a repetition of the administrator's sweep by the share of slow replies ([three fixes](bugs/status-congests-a-slow-downlink.md)), a limit for each core, and a rule for a suspended client. `alert` and the listing's first requests had none.

## Choice

One rule, in `network/fanout`: **a target's silence counts only if other peers answered promptly meanwhile.** While calls wait, the session pings its latest senders four times a second.
A failure without that evidence is repeated, and finally reported as "not reached", which still fails the command. A slow processor and a suspension delay the pings too, so they need no rule of their own.

A window gains a slot for each prompt reply. It loses one for each reply that is a second late while the pings queue. Lateness alone must not shrink it, or an archive that answers in 4 s would be asked four groups at a time.

## Trials

All runs use real processes, 1,024 groups and the emulated home link: an 80 ms round trip and, unless stated, a 250 ms queue. Each figure is one run on a busy machine.

| Step | Result |
|---|---|
| The pacer alone | `status` was right at 128 kbit/s, but `ls` at 256 kbit/s had not finished after 120 s and 7 MB. Its calls were a small part of that. Each fetch of routes was sent to further peers after 250 ms, and each reply carried contacts. |
| Polls hedge after three typical reply times on a congested link, and fetch routes without contacts. A congested client sends no presence ping. | `ls` took 32 s and 1.6 MB. An unlimited link moves 1.4 MB. With 48 peers it took 43 s behind a 2 s queue, and 97 s at 128 kbit/s. `verify` took 69 s. |
| No comparison of views for a witness that has no leader, and at most one in 5 s for failures on a congested link | Beside 312 failed groups at 128 kbit/s, `status` reported exactly those in 94 s. Before this step, and in the last release, it had not finished after 120 s. |

A slow processor was emulated by running the command for 2 ms in every 400 ms, against 64 peers. The last release's `alert` blamed 44 and 46 peers, and its `status` 501 groups.
`alert` now confirmed all, in 24 s and 105 s. `status` had not finished after 120 s.

The polls only wait longer. Every candidate still gets the routes' positions, because [sending them to fewer peers](bugs/known-routes-fill-a-slow-uplink.md) served overwritten versions.

## Wrong guesses

- **Prompt pings prove that a peer was reachable.** They do not on a link that drops packets: a ping is one packet on an open connection, and a handshake needs several in a row. `alert` at 128 kbit/s still blamed 5 of 48 peers.
- **A second or fourth attempt is independent of the first.** A dial lasts 10 s, so later attempts join a dial whose retransmissions have backed off. Accepting the second attempt blamed 3 peers, and the fourth still blamed 2 in one of six runs.
  A peer is now blamed only 16 s after the last congestion, and then none was in eight runs from 100 to 256 kbit/s. A group needs only an uncongested attempt, since any of its witnesses passes a request on.
- **Only late replies need to shrink the window.** In a model with two replies a second no reply arrived in time, the window stayed, and 1,012 of 1,024 targets were not reached. An inconclusive failure now shrinks it too.

## Cost

- The window starts at 16 calls, so the first sweep of a session takes about six more round trips: `status` 2.4 s instead of 1.5 s, and `ls` 3.2 s instead of 2.1 s. Beside 312 failed groups they took 9.3 s instead of 7.5 s, and 34 s instead of 30 s.
- If no peer answers at all, a command cannot tell that from a dead link. An administrator's command waits five reply timeouts and reports "not reached", where it reported every group as failed after one.
- At 100 kbit/s up, `ls` on 48 peers was still progressing after 120 s. Its bytes follow the number of groups, and only a cheaper listing changes that.
- A queue that is shorter than 100 ms, or that serves small flows first, hides congestion from the pings. The window then shrinks only if a ping waits behind replies on its own connection, or is lost.
