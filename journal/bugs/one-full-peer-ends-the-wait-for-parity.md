# One full peer ended an import's wait for parity

- **Found by:** Independent testing of the core.
- **Symptom:** Among 16 peers, one had a quota of 5 MB. `import` said that the peers had no space, and left 184 of 1,200 documents unprotected.
- **Cause:** A search lacked space if any candidate was full, although all others were only busy. The same result made an evacuating peer release parity.
- **Fix:** A search that has met a busy candidate does not lack space.
- **Test:** `TestOneFullPeerAmongBusyOnesIsNoLackOfSpace`.
