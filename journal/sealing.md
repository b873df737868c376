# Sealing

## Problem

Peers must see no plaintext name, attribute or document, yet witnesses must list a directory, a reader must fetch a
range, and recovery must restore a name from a copy alone. Every witness keeps the name and attributes of 39,000
objects in memory, and every byte of overhead is moved again in each epoch.

All times below are from a 32-core AMD EPYC machine that other work shared (load average about 28), three runs each.

## Body encryption

Encrypting 4 KiB, including setting up the stream:

| Library | Time | Allocated | Overhead |
|---|---|---|---|
| `minio/sio` 0.5.1 (DARE 2.0) | 6.6 to 8.1 µs | 1.5 KB | 32 B |
| Tink 2.9.0 `AESGCMHKDF`, 64 KiB segments | 66 to 74 µs | 73 KB | 56 B |
| `age` 1.3.2, X25519 recipient | 339 to 415 µs | 21 KB | 200 B |

sio wins on all three. Its source shows four behaviours that the package works around:

- `EncryptReader` treats `io.ErrUnexpectedEOF` from its source as the end of the document, so a truncated HTTP body
  would be stored as a complete one. The package uses `EncryptWriter`.
- The decrypting reader returns its 64 KiB buffer to its pool only at the end of the stream. The package reads once more
  after the last byte.
- After one kind of authentication failure the reader would go on with the next chunk. The package keeps the first error.
- An empty plaintext has an empty ciphertext, so sio cannot detect the loss of the whole body. The authenticated header has the size.

## Header

The attributes (size, MD5) are known only after the body, so the body key cannot derive from them. Each version has a
random key, wrapped with AES-SIV whose associated data is the object ID and the rest of the header. That one operation
authenticates the header and binds body, header and object ID together. The cost is a second pass over the spooled
ciphertext for the SHA-256, because the header comes first.

For `letters/1921/june.pdf` and 4 KiB, the overhead is 207 bytes: 73 for the name, 49 for the attributes, 53 for the rest
of the header and 32 for the chunk. The aim was 200. A 16-byte salt with a key derivation would save 16 bytes, 0.4% of
the object; it was not built. A witness keeps 122 of the 207 bytes.

Sealing 4 KiB completely takes 34 to 39 µs and allocates 8.7 KB; MD5 alone is 8.3 µs. Opening takes 12 to 13 µs.

## Names

Each segment is encrypted with its parent's synthetic IV as associated data. That binds it to the whole path in constant
time; using the whole parent path would be quadratic for a key of 1,024 slashes. A witness still learns the shape of the
tree and the length of each segment.

## Fingerprint

`import` must skip unchanged files and never a changed one. Size and modification time miss edits, and MD5 has published
collisions. A full SHA-256 would add 32 bytes to each record. The attributes hold 8 bytes of HMAC-SHA256 instead:
without the key, two contents collide with probability 2^-64. It costs about 4 µs per 4 KiB.

## Review

By models that wrote none of the code, before wire version 2.

- Found correct by reading only: Each version and each staged part has a fresh key, so no GCM nonce repeats. AES-SIV keys are separate by purpose, and the wrapped key binds the object ID and the header.
  The authenticated size detects truncation, and a resumed read refuses another version. The sources of Tink, sio and age were not read.
