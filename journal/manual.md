# The manual's word limit

`docs/` had 40,617 words, against a limit of 32,000. An earlier pass had already removed the repeated sentences, and its similarity scan found few more. Shorter sentences were no way out either: the rules for restarts and recovery were already too dense to follow.

| Option | Result |
|---|---|
| Move whole pages out of `docs/` | Rejected. It meets the count, and a reader has as much to read. |
| Drop the JSON fields, about 900 words | Rejected. They are an interface, and no help text lists them. |
| Drop the traces of the code map | Rejected. They are the way into the core, and a test checks each name. |
| Give each fact to the reader who acts on it | Chosen. |

The expectation was that the protocol's special cases would have to move into the code. Almost all of them were there already, beside the functions that implement them, so the page had been a second and harder copy.
It now names each mechanism with its reason. Only four lists moved, to the comments of `internal/bench`, `test/simulator`, `test/promisecheck` and `core/ledger/recoverystate`.

| Page | Words before | After | What went |
|---|---|---|---|
| protocol.md | 6,739 | 3,890 | Special cases that the comments have |
| formats.md | 2,074 | 1,180 | Byte layouts that the source has, and the column of fixtures |
| testing.md | 1,365 | 480 | The oracles' exceptions |
| benchmark.md | 1,496 | 620 | Secondary figures, and what the help says |
| The four guides | 6,651 | 5,820 | What the help or the error message says |
| promises.md | 3,425 | 2,980 | Mechanisms, but no promise or exception |
| cli.md, s3.md | 5,478 | 4,630 | Exit codes that the help has, and the internals of the gateway's guards |

`TestDocumentationStaysWithinItsWordLimits` keeps the limits. `git show 66c51b62:docs/protocol.md` has the long form.
