# One rule for "protected"

`status` counted a document as protected once its stripe was established. `stat` also required that the stripe survives its fullest holder, and a waiting client further required six holders. So `unprotected_count` was 0 beside documents that one departure would destroy.

| Option | Result |
|---|---|
| Six holders and the measured spread, everywhere | One absent peer of six would make a whole archive "unprotected", although every stripe survives a further loss. |
| The measured spread, without lost shards | Built and reverted. A stripe that awaited its repair made `TestEveryReadDecodesWhenItsHolderFails` fail in `ls` and in `import --repair-only`. `tolerated_loss_count` shows that state. |
| Only the spread of the recorded shards | Chosen. Six holders remain the size below which a client does not wait, because rotation then spreads a stripe by chance. |

`weak_count` is the part that has an established stripe. Waiting does not help those at once, and tests with four holders need the difference.
The count costs a second measurement only for a stripe whose available shards do not suffice.

Counting recorded shards was wrong: it called documents protected with every row lost. [The tolerance](stripe-tolerance.md) has replaced this rule.
