# A large PutObject timed out on a slow uplink

- **Found by:** Independent testing of large documents.
- **Symptom:** At 1.5 Mbit/s, `aws s3api put-object` of 80 MiB failed after a minute, in every attempt.
- **Cause:** The store reads 8 chunks, and then nothing until one is stored. They share the uplink, so the client's send blocked for longer than its 60 s. Interim responses cannot precede the end of the body.
- **Fix:** The gateway reads at least 3 MiB of a body in every 15 s, into an encrypted temporary file if the store does not take them. It reads a rest of 48 MiB at once, because a client waits for the response as soon as its last byte is in a socket's buffer.
- **Rejected:** Fewer chunks in flight need a measurement of the uplink that all requests share, and slow the start on a fast link. One chunk still takes 34 s at 1 Mbit/s.
- **Cost:** Temporary files, within the gateway's existing limit of 4 GiB. A request that ends within 15 s writes none.
- **Test:** `TestBodyKeepsArrivingWhileItsConsumerPauses`.
