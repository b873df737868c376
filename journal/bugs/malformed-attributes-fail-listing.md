# Malformed attributes of one document failed every listing of it

- **Found by:** Independent testing of collections.
- **Symptom:** One record from a faulty depositor made `ls`, `export` and S3 listings of its directory incomplete. Under a hold, nobody could remove it.
- **Cause:** A listing took any record that it could not decrypt for a sign of a wrong key.
- **Fix:** A name that opens and yields the object ID proves the key. `List` and `Stat` then report that document with the damage `corrupt`, which no intact copy or stripe clears.
- **Cost:** None.
- **Test:** `TestMalformedAttributesAreTheDamageOfOneDocument`.
