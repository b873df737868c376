# An alert on a public address missed a peer behind a NAT pool

- **Found by:** A reading of the code. Real processes confirmed it.
- **Symptom:** Two peers with default domains shared a router that chose the public address of one by destination. `alert --domain ADDRESS --wait` exited with 0, while that peer kept 135 documents.
- **Cause:** Its observers never agree, so its domain stays its private address, which counted as another domain.
- **Fix:** If the domain is a public IP address, `--wait` exits with 4 and names each outbound-only peer with documents whose domain is a private or carrier-grade address.
- **Cost:** Such a peer has that effect on the alert of any public address, until it is alerted too. An invitation with `--domain NAME` avoids that.
- **Second fix:** If most observers saw a peer at one address of a pool, an alert on another exited with 0. `--wait` now also names each holder whose domain is in the same /24, or /56 for IPv6. Unrelated neighbours in that block are named too.
- **Still open:** A router whose addresses are from different blocks, as with two providers.
- **Why no rule closes it:** Let a router always give one peer address A, and another address B. Every packet and record is then the same as with two routers in different towns. A rule that covers B in the first case covers it in the second, and so every peer with a default domain. Naming all of those would make every such wait fail, with a list of the whole archive.
- **Test:** `TestAlertOnAnAddressNamesAHolderWhosePublicAddressIsUnknown`, `TestAlertOnAnAddressNamesAHolderAtAnAdjacentAddress`, `TestAlertOnAnAddressCannotRuleOutItsPool`, `TestKnownIssueAlertMissesAnotherAddressOfOneNAT`.
