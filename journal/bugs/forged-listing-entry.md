# A depositor could add a second entry for a name

- **Found by:** An independent tester of access control, with a modified client.
- **Symptom:** `ls` showed the name twice, also after `rm`.
- **Cause:** The sealed name in a record is not bound to its object ID.
- **Fix:** A listing omits a record whose name does not hash to its ID, and warns with the ID.
- **Cost:** One HMAC for each listed record.
- **Test:** `TestListingOmitsARecordWithTheNameOfAnotherObject`.
