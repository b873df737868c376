# One timestamp broke every JSON listing

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** A `ModifiedAt` after the year 9999 made `ls --json` fail for all users.
- **Cause:** Nothing bounded the time, and RFC 3339 cannot express it.
- **Fix:** A store refuses such a time, and one that is already stored reads as the nearest limit.
- **Cost:** None.
- **Test:** `TestModifiedAtStaysWithinTheYearsOfRFC3339`.
