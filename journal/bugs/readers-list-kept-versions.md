# A reader could list the versions that a recovery had kept

- **Found by:** A reading of the code.
- **Symptom:** It got the names, attributes and holders of versions that may have been deleted, though not their contents.
- **Cause:** Only the holder's read checked the role. The witnesses authorized the message type, and not its flag.
- **Fix:** Witnesses deny both queries to every client but an administrator.
- **Cost:** None.
- **Test:** `TestOnlyPeersAndAdministratorsQueryKeptVersions`.
