# When a revoked peer deletes its custody logs

## Problem

A revoked administrator can still give orders beyond a split. They become void at the heal, but a peer that had received its own revocation had already deleted its logs,
and never returned to service. One order for three witnesses therefore destroyed a group. `TestVoidRevocationLosesNoGroup` failed in all four cases.

The peer stayed out for four reasons: nothing undid the refusal of requests, it started no exchange and so never got the authority's order,
its connections stayed restricted at the other end, and two of its periodic checks had stopped their timers.

## Options

| Delete the logs | Result |
|---|---|
| At once | Loses the group. |
| After a delay | A split can last longer than any delay. Not built. |
| Once a connected peer knows the order | The revoked administrator may be on the larger side. Not built. |
| Once the group answers a forwarded request | A leader answers for seconds after it has lost its majority, and only *obsolete* needs a `ReadIndex` round. Not built. |
| **Each log once a known route omits the peer** | The group has then committed a configuration that does not need it, whether or not the order stands. |

## Choice

The last. A revoked peer may learn no route, so it sends the positions of its own, and the reply lists the groups that have removed it.
The replicas are suspended meanwhile, as in a paused process. Addresses are still erased at once, because gossip restores them.

A group without a successor never removed a revoked voter, which would now keep its log for good. Such a group now shrinks, as it does for an evacuating voter.

## Cost

An honest revoked peer keeps the log of a lost group until the recovery, and that of a group of three until a successor exists. Peers of `c229af4` do not send the list.
A hostile peer never deleted anything, so the threat model is unchanged.

## What remains

I had assumed that only peers keep state about a revocation. A client does too: a retired peer's contact has the highest revision, so a running client that has heard of the void order
never dials that peer again (`TestKnownIssueRunningClientRemembersAVoidRevocation`). That mark also protects it from revoked witnesses, so I left it. It is not saved, and a restart clears it.
