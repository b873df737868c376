# One command after a raid

## Problem

A raid on a sixth of the peers took about 20 commands, and one closed laptop then kept every rebuilt group closed.
`revoke` and `recover-group` had every mechanism, so `recover --seized` only runs them in order. Four things were missing once peers slept beside it.

## The flags

`recover-group` has four. `recover` has no `--accept-loss`: a document without a record is a store that no survivor knows, so `--accept-lost-writes` covers it.
With a fourth flag, the documented three would have restored reads but no listing. Nothing is wiped for it, and an unrecorded copy that turns up is kept.

The numbers come from a dry run, which costs two reply timeouts. Before a group is rebuilt, only its reachable copies can be counted, so the count says "at least", and that of `--accept-decoded` is unknown.

## Groups that `--accept-stale` must not rebuild

| Unreachable witnesses | What `recover-group --accept-stale` does | `recover` |
|---|---|---|
| A minority, but needed for a majority | Rebuilds, and fences the others | The same. At a sixth seized and a tenth asleep, most groups without a majority are of this kind. |
| A majority by themselves | Rebuilds, although they may be serving the other side of a split | Waits. That is 0.27% of the groups of seven, if no repair has replaced a sleeper. |
| The only ones with a ledger | Starts an empty ledger, and gives up theirs with the member keys: a sixth of the group is lost for good | Waits |

## A consent that lasts

With 27% of the holders away, some stripes cannot decode when the command runs: 77 of 19,900 documents waited in the first run. In a rebuilt group they needed a second `--accept-decoded` after the sleepers' return.

| Option | Result |
|---|---|
| Mark every unrecovered member as missing at once | No new state, but documents that never decode would claim to exist, and their last copies would bypass `Adopt`. Not built. |
| Repeat the consent when the recovery finishes | Among 12,000 peers some sleeper never returns, so it would never apply. Not built. |
| The ledger keeps the consent for its generation, and the leader repeats it | Chosen. A later decision is no riskier: the lost entries are the same, and more peers have been asked. |

The first simulator test of that failed the oracle, on a fault that `recover-group --accept-stale --accept-decoded` had too. The consent marks a sleeper's documents as missing, so they were rebuilt at once, which left second copies on sleeping disks.
The planner now pins a member until the recovery has asked its holder, or that holder is lost. Reads decode it meanwhile. Clearing the mark instead would have made a newer copy on another sleeper obsolete.

## Lost, or waiting

`ls --stranded` reads every record and asks every holder, and cannot tell whether sleeping shards would suffice. The leader now lists only the unreadable records, and marks those that would decode if every unretired peer returned.
In a group that has not asked every peer, nothing counts as lost, because a lost handoff may have moved any copy to a sleeper.

## Measurements

`go test ./test/e2e/recovery -run TestRaidOn -v -raid-peers 100`, on four cores of a loaded machine: 16 groups of seven, 19,900 documents of 4 KiB that rotate every 30 s, 17 peers killed and 10 frozen at the same moment.
Group 0 loses four witnesses. Group 1 is meant to lose three, and a fourth sleeps. Times are from the start of the command. The first run preceded the pin.

| Rebuilt groups | Command ended | All but the listed documents read | Waiting | Lost | Sleepers back, and all rebuilt |
|---|---|---|---|---|---|
| 3 | 66.8 s | 83 s | 77 | 0 | 112 s |
| 2 | 67.6 s | 90 s | 81 | 5 | 114 s |
| 2 | 67.6 s | 98 s | 34 | 0 | 118 s |

No run had a wrong answer, a spare copy or a deleted document that returned. Three runs cannot confirm a mean of 0.03%: two failed stripes already exceed it.
The wait for the leases of revoked peers takes 32 s. The rest fits six reply timeouts of 6 s for the sleepers and the lost groups, which I did not time separately.
