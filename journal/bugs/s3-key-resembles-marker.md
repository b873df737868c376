# A key in the form of a marker made a listing loop

- **Found by:** A reading of the code.
- **Symptom:** A page of ListObjects that ended at a key with `-custody-page-` and 26 capital letters was followed by the same page. `start-after` with that key listed it again.
- **Cause:** The gateway took the end of the key for its own suffix, and removed it.
- **Fix:** A marker ends in a checksum. A key that has a valid one gets a further suffix in `NextMarker`, and `start-after` is always a plain key.
- **Cost:** 9 more bytes in a marker.
- **Test:** `TestGatewayPagesPastAKeyInTheFormOfAMarker`.
