# A recovery served an overwrite that a hold had ruled out

- **Found by:** Independent testing of the operator's tools.
- **Symptom:** An overwrite was uploading when `hold=on` was confirmed, and three of five witnesses then died. After `recover`, `get` returned the replacement, and the held original was only a kept copy.
- **Cause:** A recovery takes a pending store for committed unless its precondition fails in the survivor's log. It ignored the hold, the key generation and the names of the collections, which a commit checks too.
- **Fix:** Each of those rules makes the version uncommitted. It is kept and not wiped, because lost entries may have released the hold.
- **Cost:** None. Without a survivor nothing shows the order of the hold and the store, so the higher version is still served and the other kept.
- **Test:** `TestRecoveryOnlyKeepsAPendingStoreThatARuleOfACollectionRefuses`.
