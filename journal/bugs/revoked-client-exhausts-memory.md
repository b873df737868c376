# A revoked reader cost a peer 1 GB with each message

- **Found by:** An independent tester of access control, with a client that sends raw frames.
- **Symptom:** Two denied messages of 4 MB raised a peer's resident size from 22 MiB to 1,995 MiB.
- **Cause:** The transport decoded every registered kind before `Authorize` ran. A struct without fields takes one byte on the wire, whatever its size in memory.
  A frame header alone allocated the announced length, and a follower bounded its forwarded requests only by their number.
- **Fix:** A scan without allocations precedes the decoder. It replaces a message that the sender may not send by an empty one, which is then denied as before.
  It refuses a frame of any sender whose lists need more than 16 times its size. The frame buffer grows with the bytes that have arrived, and at most 4 MiB of forwarded requests wait.
- **Cost:** The scan replaces the former `msgp.Skip`.
- **Test:** `TestDeniedRequestIsNotDecoded`, `TestFrameCostsASmallMultipleOfItsSize`, `TestRevokedClientReachesNoDecoder`, `TestFrameHeaderAloneAllocatesLittle`, `TestForwarderBoundsTheBytesThatWait`,
  `FuzzDecodeRequestFrame` and `FuzzStreamHandlers`.
