# The limits that remain, checked against their statements

Each limit was compared with its statement in the documents, with the code, and with the tests that exist. No new experiment was run unless a row says so.

## Limits of the threat model

Closing one needs a feature. These describe what an adversary finds, so they hold with every setting.

| Limit | Stated in | Is it as stated? |
|---|---|---|
| A running peer or a listing reveals addresses | Threat model: "What a raid finds", "Limits" | Yes. Every peer needs the directory, and every reader a holder's address. |
| The sealing key and the CA key cannot be rotated | Threat model: "Keys that cannot be rotated" | Yes. The first determines every object ID, and the second is the archive's identity. |
| A witness's keys decode a deleted document for hours | Threat model: "What parity reveals" | Yes. The page also states the longer wait beside an absent holder. `TestVanishedWitnessRevealsNoDocumentADayAfterItsDelete` bounds it by 144 epochs; no test enforces the usual two hours. |
| Peers dial any announced address | Threat model: "Limits"; known issues | Yes: `TestKnownIssuePeersDialAnyAnnouncedAddress`. The other side gets only a ClientHello. |
| An offline attestation knows no revocation | Archivist's guide | Yes. A check without the archive has no source of orders. |
| A lying peer | Threat model: "Limits"; known issues | **It was worse than stated.** A new test shows that one key [removes the replicas of any group](bugs/forged-routes.md). Both pages now say so. |

## Limits that no fix can close

| Limit | The argument | Does a default reach it? |
|---|---|---|
| Every disk that knew a write is restored or resumed | Those disks equal the ones after a power failure: [restored witnesses](bugs/restored-witnesses-answer.md) | No. No command restores a peer. |
| The flags of a recovery | No asked disk has a trace of the lost event: [guesses](bugs/recovery-guesses-by-default.md) | No. All four are off. `recover --accept-lost-writes` implies `--accept-loss`, which the known issue says. |
| Revoked witnesses that are cut off with a client | They receive the same messages as in an ordinary split: [two executions](bugs/revoked-witnesses-answer.md) | No. It takes a forced revocation and `--accept-lost-writes`. |
| Two sides of a split that revoke each other | Two runs with opposite orders look the same: [settings](bugs/setting-across-a-split-follows-clocks.md) | Not by itself: an administrator must revoke the unreachable side. |
| A peer keeps bytes that may be the last copy | A healthy disk and a misreading one have the same files: [stale pages](bugs/stale-label-page-loses-its-bytes.md), [unmarked slots](bugs/recovery-releases-a-misread-copy.md) | **Yes,** after a power failure beside a stopped group. It loses nothing, but that peer is not safe until the group is recovered or the volunteer passes `--discard-damaged`. |
| Faults of S3 tools that also happen against MinIO | [The trials](client-limits.md) | They depend on the tool's options, not on a setting of the archive. |
| A rebuilt group stays closed beside an absent peer | [Two executions](bugs/rebuilt-group-stays-closed.md) | **Yes,** after the loss of a group's majority. It is a refusal that names its ways out. |

Parity does not weaken that last argument. A staged store has rows on other peers, but a bulk writer's version commits without any, and so does every version with `parity=off`.

## Two observations of recoveries

- **289 of 301 documents adopted:** [fixed](bugs/adopted-count-omits-moved-copies.md).
- **Ten documents that `recover` had called lost returned without a salvage.** That run left no evidence. Two causes with this symptom are fixed: [former copies on an absent peer](bugs/recover-ignored-former-copies.md), and [shards that were only away](bugs/document-with-absent-shards-was-called-lost.md). That it was one of them is not proven.
