# A rebuild waits for epochs in an idle archive (open)

- **Found by:** A rebuild that was still pending 100 s after a revocation. The simulator reproduced such a delay without any further fault.
- **Cause:** The budget of repair is divided evenly among the groups, and a derivation pauses its group until that share has paid for it. With 24 peers and 1,001 groups, one stripe of 1 MiB members costs a whole epoch.

| Documents of one group, 5 seeds | First revoked holder | A second one, directly afterwards |
|---|---|---|
| 8 of 4 KiB | 8 s | 54 s |
| 8 of 1 MiB | 13 s | 10 minutes |
| 64 of 4 KiB | 2 to 6 minutes | 4 to 8 minutes |
| 64 of 1 MiB | 31 to 47 minutes | 31 to over 60 minutes |

These runs overstate the delay of a larger archive, because its documents spread over all groups, and the budget grows with their bytes.

- **Not tried:** Rebuilds of a revoked holder could be exempt, but the budget is a documented bound, and a raid revokes many peers at once. A fix that keeps it must lend the shares of idle groups, which needs a budget that all leaders share.
- **Meanwhile** reads decode those documents.
- **Test:** `TestKnownIssueSecondRebuildOfAGroupWaitsForAnEpoch`.
