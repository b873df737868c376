# Expiry and the size of the directory

## Problem

At 12,000 peers and 5% churn an hour, the limit of 262,144 records was reached after 18 days. 100,000 live peers took 15 MB.
An ID cannot simply be dropped: a recovery must count it, and a returning peer's stale copy would bring its record back.

## Expiry is local

The digest of an absent peer's record covers only its ID, revision, hour of absence and whether it left. Those fit in 15 bytes, so a table can drop the rest
whenever it likes, with no message and no common clock. That also lets each peer keep 8 addresses for good: a split that outlasted all others healed in 2 s in the simulator.
A revocation for absence removes even those 15 bytes, because the order already has the ID.

## Packing

| 100,000 live peers | Heap |
|---|---|
| Byte arrays per bucket, binary addresses, shared versions; expiry each hour in the test | 6.65 MB |
| Shared failure domains too, and expiry every 10 minutes as shipped. The two were not measured apart. | 6.04 MB |
| Empty trailing texts omitted | 5.81 MB |

The cost is that `GetPeer` formats an address. Eligibility is a cached bit, so drawing peers does not.

## Anti-entropy

After a year a bucket has 20,000 IDs, and one change transferred all of it. Large buckets are now compared in up to 256 parts first.
With 200,000 IDs and two differences, two peers sent 8.7 kB instead of 50 kB.

## Limit

A year still costs each peer 81 MB, which a new peer downloads. Revocation does not reduce that. Only forgetting IDs would, and revocations never expire.
