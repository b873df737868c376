# A salvage to a receiver with `--max-upload` restarted all its streams

- **Found by:** `TestKnownIssueSalvageOverloadsItsOnlyReceiver`, whose command reached the harness's 2 minutes in one run of three. It salvages 16 MB to a peer with 200 kbit/s.
- **Roofline:** The limit [counts acknowledgements](../upload-limit.md), 66 bytes for each 1,400. Those of 16 MB need 30 s.
- **Wrong guess:** That the receiver is a witness, whose own handoffs fill its uplink. A receiver outside the group was as slow.
- **First cause:** The receiver's kernel acknowledged about 1 MB of each stream at once. The sender took those streams for sent, and started others until 16 ran. The receiver read them in turns, so none ended soon.
  After 8 s without an acknowledgement the sender cancelled 15 as stalled, in every run, and sent their objects again. The receiver still read the cancelled streams from its buffers.
- **Second cause:** A revoked peer could have 16 connections to one peer, but runs 16 handoffs beside its control connection. The last handoff failed and was repeated, each time with an offer, a prepare and a handshake on the slow uplink.
- **Fix:** A receiver with an upload limit sends the progress reports that a relayed one already sent, as control traffic. A revoked sender asks for them, and cancels no stream, because it has no other receiver: only the transport's 30 s without progress end one. The limit is 24 connections.

The command's duration on real processes, with four runs for each kind of receiver:

| Version | Outside the group | Leader | Follower |
|---|---|---|---|
| Before | 84 s to over 120 | 102 to 107 s | 92 s to over 120 |
| Progress reports | 69 to 85 s | 75 to 85 s | 78 to 96 s |
| And 24 connections | 45 s | 49 to 50 s | 52 to 54 s |

The source then logs no failed handoff. The test's command took 44 to 54 s in 24 concurrent runs on 4 cores, and 45 to 54 s in 24 on 2 cores beside four busy loops.
One document of 16 MB takes 35 to 37 s. The rest is the receiver's 260 to 390 kB of messages with their headers: it passes on every request of the source.

- **Not done:** Reports for every handoff. A sender that has a choice does better to leave a slow receiver, above all in danger.
  Counting the real acknowledgements with `TCP_INFO` would have hidden both causes on loopback, where a packet has 45 kB, and left them on a real link.
- **First version:** It kept the 8 s and counted a report as progress. The table and the large document are from it. But a report follows each read of up to 136 kB, so at 80 kbit/s it still cancelled 8 to 16 streams, and none of six salvages of 9.6 MB ended in 120 s.
- **Open:** Three of six now do, in 96 to 118 s against a roofline of 45 s. Their sources still had 4 to 37 failed connections, some of them by the 30 s. The receiver admits more streams than such a limit carries.
- **Test:** `TestStalledStreamIsCancelledUnlessItHasASoleReceiver`, `TestOnlyADirectReceiverWithAnUploadLimitReportsProgress`, `TestRevokedPeerHasALimitedConnectionCountThatFitsItsHandoffs`.
