# `founders.bundle` put every founder's key on every machine

- **Found by:** A reading of the code.
- **Symptom:** One seized machine gave away the identity of every founder.
- **Cause:** The guide said to copy the bundle to each machine.
- **Fix:** The guide and the help of `host` and `init` now create each machine's directories on the administrator's machine, with `host --create-only`, and the bundle stays there.
- **No fix for a bundle that is copied anyway:** Before its first start a machine has no secret of its own. If one file and a host name give machine A its keys, they give machine B those keys too.
  Encrypting the bundle under the CA key would make whoever copies it copy `ca.key` as well, which is worse. One bundle for each host has the same keys as that host's directory,
  and could create its replicas twice after the loss of a disk. Neither was built.
- **Cost:** None.
- **Test:** `TestMachineDirectoryHasOnlyTheKeysOfItsPeers`, `TestKnownIssueBundleHasTheKeysOfOtherMachines`.
