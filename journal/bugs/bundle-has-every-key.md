# `founders.bundle` put every founder's key on every machine

- **Found by:** A reading of the code.
- **Symptom:** One seized machine gave away the identity of every founder.
- **Cause:** The one file that each machine needed had all private keys.
- **Fix:** The bundle, now at version 2, has none. `init` writes those of each host to `founders.keys/HOST`, and `host` reads only the files of the directories that it creates. Its command line is unchanged, and a bundle of version 1 still opens.
- **Rejected:** A first fix changed only the guide. Encrypting the bundle under the CA key would make whoever copies it copy `ca.key` as well.
- **Cost:** A second file to copy. An earlier release refuses the new bundle. An existing bundle keeps its keys.
- **Test:** `TestMachineNeedsOnlyTheBundleAndItsOwnKeyFile`, `TestMachineDirectoryHasOnlyTheKeysOfItsPeers`, `TestVersion1OperatorFilesOpen`, `TestVersion2BundleOpens`.
