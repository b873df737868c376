# A keyed delete that succeeded after 256 failures could apply again

- **Found by:** A reading of the code.
- **Symptom:** Once the group had discarded the key's first failure, another process with the key removed a newer document.
- **Cause:** A client derived request IDs from a key without limit, and the leader searches only the first 256 for a success.
- **Fix:** Both use one limit. The client refuses a 257th request with `invalid`, and sends no command.
- **Cost:** A caller needs a new token after 256 rejected deletes.
- **Test:** `TestKeyedDeleteUsesNoRequestIDBeyondTheSequenceLimit`.
