# The key check is in every certificate

A profile with a wrong sealing key computes other object IDs, so a majority truthfully confirms that each name is absent. The [first fix](bugs/wrong-sealing-key.md) put a check
into a comment of the profile, and compared older profiles with the archive's names. A wrong key that had stored one document passed that comparison, and answered "not found".
Nothing in the archive said which key is its own.

| Where the authority could state it | Result |
|---|---|
| A signature in the profile | Protects only new profiles. It must be a comment, because earlier releases refuse unknown keys, and a tool that rewrites TOML drops it. |
| An order in the directory, or a ledger entry | Reaches old profiles, but needs a new message, upgraded peers, and a round trip before the first read. |
| **A claim in each certificate, also those of the peers** | Chosen. A new profile checks itself. An old one learns the check from the handshakes that it makes anyway, even with peers that run an earlier release. |

The claims are the query of a URI among the alternative names. A private extension would need an object identifier, which the project does not have.
Each check has a scope, and a renewal keeps the scopes that it does not know, so that other keys can get checks of their own.
The time of issue is there too: `NotBefore` is a constant, so nothing else tells a certificate of 30 days from the end of one of two years.

## Archives that have not been renewed

Until `custody renew` has run, there is no signature to compare with. A profile without any check must then open every top-level name of 16 groups, or of all that list within 2 s of the first.
Beside a name under another key it is refused, whether it is intact or not, and the error names `custody renew`. That rule had been rejected before, because it locked out
the administrator too. Now the administrator's key needs to open only one name in order to be signed, and the signature then settles the question for everyone.

An unsigned comment is not enough to be signed: an administrator with a wrong key could have written it in an empty archive.

The result of the comparison is cached only after 16 groups. With the earlier rule, the second `put` of a wrong key in an empty archive confirmed that key for good.

[`upgrade finalize` signs it too](bugs/finalize-leaves-key-check-unsigned.md). **What remains** without either: a wrong key under which 16 sampled groups have names, and none under the right key.

**Cost.** A profile whose certificate has no check waits for its connection before its first read, which is one more round trip until it is renewed.
