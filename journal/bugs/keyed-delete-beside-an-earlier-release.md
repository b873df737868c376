# Beside witnesses of an earlier release, a keyed delete replayed a failure

- **Found by:** An independent tester of the core, with a recorded load during an upgrade.
- **Symptom:** A keyed delete of an absent name failed, and the name was stored. Another process repeated the key, and got "not found" for the existing document.
- **Cause:** The client passed a recorded failure only if the leader marked it with `Outcome.IsRepeated`, which `71a83a0` does not send.
- **Fix:** It also passes a failure that contradicts the record which it has just read.
- **Cost:** A keyed delete that loses a race takes one more round.
- **Limit:** Such a leader's replayed failure looks like a new one if it is true of the document again. A process then gets that failure instead of the key's later success, until the witnesses are upgraded.
- **Removed:** The rule and its test went when `71a83a0` could no longer run beside later releases.
