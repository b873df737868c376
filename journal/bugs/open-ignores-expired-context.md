# `Open` sometimes succeeded with an expired context

- **Found by:** One failure of `TestEveryCallIsRefusedIfItCannotProceed` under load.
- **Symptom:** `Open` returned a client instead of the error of its context.
- **Cause:** If the first comparison of views had already ended, a `select` chose between both at random.
- **Fix:** A context that has already ended wins.
- **Cost:** None.
- **Test:** `TestEveryCallIsRefusedIfItCannotProceed`, only on a loaded machine.
