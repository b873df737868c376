# Stopped clocks, expired holders and other false reports of safety

Each fault here relied on a fact that had been true once. This entry supersedes [returning peers](returning-peers.md) on when a client trusts a lease.

## A lease that outlives a pause

A paused virtual machine stops both clocks. Revoked witnesses resumed with valid leases, three of them ended a new client's comparison of views, and it read an overwritten version.

| Option | Result |
|---|---|
| Always wait for every contact | Not built: one dead contact adds 1.5 s to each command. |
| Compare the lease's wall time with the client's | Not built: safety would depend on synchronized clocks. |
| Confirm the lease for each group request | Not built: one more round trip and 16 calls for each read. |
| **Confirm it for each comparison** | Chosen. The contact runs a check that begins after the request. Superseded in part by [lease-confirmation.md](lease-confirmation.md). |

A comparison takes one more round trip, beside the first `Locate`. In one run each of `bench --links home --round-trip 100ms --sizes 4k`,
a one-off `get` took 8.2 round trips both before and after, and a read from a new holder 4.3. By calculation it causes at most 5 x 16 more calls, every 10 s for a running client.
Concurrent comparisons share a check, and each check renews the lease. A contact whose check takes over 0.5 s, or 1 s under load, answers as unconnected.

That alone left a client that had been cut off with the resumed peers: it believed a witness's lease until its next comparison.
A comparison without a connected view now makes every answer need a new one. A client whose own clocks stopped too has no evidence of the pause,
and only a comparison for each request would cover it.

## The domain of an expired holder

`alert --domain --wait` succeeded while a peer of that domain, absent for 8 days, had documents. Keeping every domain does not fit in 16 bytes for each absent ID,
and a flag in the record would change digests in a mixed fleet. Only witnesses know who holds something, so they keep those records and pass them to new members.
The command asks the groups, and takes a holder whose domain nobody has for one in scope.

## The others

- **Addresses on a safe disk.** A late `CopyNotification` makes `IsEmpty` false until the group answers, and a save in that time wrote every address. Retention now only tightens during an evacuation.
  Reducing the file from the start of an evacuation is simpler, but a restarted witness needs the table to find its monitors.
- **Keys in a backup page.** The page stays allocated until a later wipe's fsync has succeeded, and is zeroed again after a failure. The first version exceeded the quota by a page,
  so a store at its quota pays a third fsync instead.
- **Replayed announcements.** A batch remembers up to 512, and ignores all after that or after a restart, which costs such a read one round trip.
- **Commands in a revoked peer's name.** Only the receiver of a salvage may pass them on. Any peer may still pass on `CheckCopies`, which it can also send in its own name.
- **A second ID for a volunteer.** `invite --roster` cannot tell a new name from that of an unnamed peer, so it asks for `--new-names`.
