# Stopping a peer

**Problem.** A stop handed off for 8 s. With 4 MB on a 200 KB/s uplink, 18 of 20 documents stayed, and one log line said so.

The stop now lasts while bytes are streamed or copies are wiped, for at most 10 minutes, and the same 20 documents all leave
(`TestStoppingPeerHandsOffEverythingOnASlowLink`). Counting only finished handoffs would end it in the middle of a large document.

One failed search for a receiver used to end the stop, even while other streams were running. It now waits for the open streams, and retries for 3 s.

A longer stop makes a sequential shutdown worse: the limit on a receiver's load was only a preference, and the last of five holders
collected all 160 documents. Offers of a peer that stops without danger now keep a limit of 3 times the fair load, which is 60 there
(`TestSequentialStopsDoNotCollectTheArchiveOnOnePeer`). A group of a few objects estimates the fair load as 0 or 1, so the limit is at least 32.
