# Framing of objects on data connections

## Problem

A sender can find that an object is corrupt, missing or wiped after it has announced the batch, and even after it has
sent part of the object. That must not stall the other objects (I3), and memory must not depend on object size.

## Options

| Option | Result |
|---|---|
| Raw bytes, and close the connection on a bad object | One bad object fails its batch at every attempt. |
| Raw bytes, and pad a bad object with zeros | Sends up to 256 MiB of nothing, and a reader cannot tell "moved" from "corrupt". |
| **Chunks, with a marker that ends a body early** | Chosen. 4 bytes per chunk, 0.1% at 4 KiB, and the marker carries the reason. |

The first version had its own message frames, deadlines, write buffer and pacing over a plain socket, and a second
goroutine that noticed a refusal during the upload. It duplicated the transport's streams, and was replaced by body
framing alone. The price: a sender now notices an early refusal when its write fails, which is after the receiver's 2 s
linger at the latest. Offers make such refusals rare for handoffs.

Sources first were readers. The copy store decrypts into a writer, so that needed a pipe, a goroutine and a copy; sources now write.

The receiver lists the objects that failed its digest check by their index in the stream. The codes of the commit's
outcome cannot serve: they follow the order of the prepare command, and do not separate a skipped object from a corrupt one.
