# Kept copies never rotated

**Found by** a reading of the code.

**How it showed.** A version that a recovery kept stayed on one peer until it was discarded, although every document must move in each epoch.

**Cause.** It was a choice: a holder of `84893f1` could not evacuate a kept copy.

**Fix.** A kept copy leaves by a rescue when its batch is due. Its holder notices that within the 10 s between its checks.

**Cost.** A receiver that is older than `71a83a0` keeps such a copy until it is upgraded.

**Test.** `TestKeptCopyRotates`.
