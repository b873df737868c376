# One wrong read stayed in the page cache

- **Found by:** An independent tester of disks.
- **Symptom:** An intact copy was refused as corrupt, never moved, and blocked `danger --wait`.
- **Cause:** Reads and handoffs used the cached page, whereas the verification read the device and found nothing wrong.
- **Fix:** The decoder and the check for presence repeat a failed read from the device, so even the first read succeeds.
- **Cost:** None for intact pages.
- **Test:** `TestWrongPageInTheCacheDoesNotHideACopy`.
