# `danger --wait` said SAFE on a full disk that kept every address

- **Found by:** A reading of the code.
- **Symptom:** The reduced directory file could not be written, and the command only warned.
- **Cause:** A failed save counted as a reduction.
- **Fix:** On a full file system the file is overwritten in place, or else removed first. If the addresses still cannot be removed, neither the peer nor the command reports safe.
- **Cost:** A crash during that overwrite loses the saved orders until gossip restores them.
- **Test:** `TestSafePeerOnAFullDiskKeepsFewAddresses`.
