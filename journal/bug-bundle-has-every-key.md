# `founders.bundle` put every founder's key on every machine

- **Found by:** A reading of the code.
- **Symptom:** One seized machine gave away the identity of every founder.
- **Cause:** The guide said to copy the bundle to each machine.
- **Partial fix:** The guide now creates each machine's directories on the administrator's machine, with `host --create-only`, and the bundle stays there. A bundle that is copied anyway still has every key. One bundle for each host would be a new feature, and would repeat the directory of all peers once for each host.
- **Cost:** None.
- **Test:** `TestKnownIssueBundleHasTheKeysOfOtherMachines`.
