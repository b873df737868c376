# The keys of a collection

## Problem

One sealing key opens the whole archive. A depositor can read, an invited researcher reads every bucket, and a stolen key cannot be replaced.

## Choice

A collection has a permanent naming key and numbered generations. Each generation has an HPKE key pair for content keys, and a symmetric key for attributes.
`sealing.Keys` serves both kinds of object, so no caller has a second path.

| Question | Rejected | Chosen, and why |
|---|---|---|
| Key exchange | X25519: 32 bytes | ML-KEM-768 with X25519, from `crypto/hpke`: 1,120 bytes. Today's objects have only symmetric keys, and every former holder may have retained a ciphertext. |
| Attributes | Wrapped to the public key | A symmetric key that depositors have too. The public key would put 1,120 bytes into each custody record, and cost 19 s to list 100,000 documents. |
| Later generations | Derived from the earlier one, or a hash chain | Derived from [a root key](collection-scope.md) that no profile has. A stolen key must not yield its successor, and a chain in the other direction limits the rotations. |
| Position of the generation | The object's header only | The start of the sealed attributes, which the header contains. A witness has those, and so can enforce a minimum without a key. |
| Rotation | Wrapping the old content key again | Storing the document again. Whoever has opened the old header knows that content key. |
| Fingerprint key | One for each generation | The naming key, so that `import` can compare contents across a rotation. Fingerprints are inside the attributes. |

Keys open only their own format version, so a peer cannot present an object of one kind as the other.

## What a stolen keyring still reveals

It derives every object ID and opens every sealed name, also later ones. It opens the versions of its own generations wherever their ciphertext was retained.
A depositor's keyring opens the names, and the attributes of its generation, but no body.

## Cost

`go test ./internal/access/sealing -bench Header -cpu 1`, once, on a loaded 2.8 GHz Xeon:

| | Archive's key | Collection |
|---|---|---|
| Sealing an empty document | 17 µs | 278 µs |
| Opening a header | 5 µs | 187 µs |
| Wrapped key | 48 bytes | 1,168 bytes |

## Rotation

| Question | Rejected | Chosen, and why |
|---|---|---|
| The new key | Wrapped under the old one, and served only to valid credentials: a stolen profile and one seized disk would open it | One grant for each valid credential, which its views carry |
| Order of the steps | One change: an interruption after group 0 would leave writers refused without a key | The generation with its grants, then the minimum, then the documents, then the mark that it is complete |
| A client that meets a newer generation | Failing until a restart | It compares views for up to 10 s. A refused small store wraps its content key again, once. |
| A large store in flight | Letting old chunks be published: the rotation would call that document done | The ledger judges a manifest by its lowest chunk, and the client fails early |
| Resumption | Always the same generation: a credential that is revoked meanwhile has it | A new generation if a revoked credential has a grant of the current one |
| The overwrite ends the protected version | Storing everything at once: one lost holder then loses documents without originals | Waves of 4,096 documents or 1 GiB, kept on the local disk under an ephemeral key until parity protects them. A crash of the command and the loss of a new holder within one wave still lose documents. |

## A rotation must not spend parity

The first version kept each wave under a key in memory. A kill followed by the loss of one new holder lost documents that had been safe, and left the files behind.
It also went on when the archive could add no parity, and forgot the pending versions of a wait that had failed beside a stranded one.

| Option | Verdict |
|---|---|
| The ledger keeps the old version until the new one is protected | It closes the window, but gives one name two live versions in the ledger, in parity and in recovery. |
| Store a temporary document first, and wait for its parity | It doubles the traffic, and listings show it. |
| Smaller waves | They bound the loss, and make stripes of few members. |
| **Durable local copies that a repetition finds** | Chosen. A loss now needs the administrator's disk too. |

The name and the key of a copy follow from the object ID and the fingerprint, so there is no journal to keep consistent: a listed record that has a copy is unfinished, whatever its generation.
