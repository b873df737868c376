# A setting can be undone by an earlier one from the other side of a split

- **Found by:** A reading of the code.
- **Symptom:** After the heal, the order of the administrator whose clock is ahead wins, although the other was confirmed later.
- **Cause:** A serial exceeds every serial that its signer has seen, and otherwise comes from the signer's clock.
- **Not fixed:** Neither signer has seen the other's order, so only clocks can order them. Refusing without a majority of all peers would keep an administrator from pausing rotation in a split. Alerts and revocations need no order, because they only add.
- **Cost:** None.
- **Test:** `TestKnownIssueSettingAcrossASplitFollowsTheClocks`.
