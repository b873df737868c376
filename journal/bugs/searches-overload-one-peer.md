# Concurrent searches overloaded one slow peer

- **Found by:** Further seeds of `TestSharesFollowUplinks`, in the simulator.
- **Symptom:** In 3 of 20 imports a slow peer got 98 s of uploads in an epoch of 60 s, and held documents for 110 s.
- **Cause:** When all candidates declined, every search chose the one with the fewest bytes, and offered without a limit.
- **Fix:** That offer has a limit just above the reported load, so the peer declines again once others have raised it. The longest hold of 16 seeds fell to 72 s.
- **Cost:** More offers in a full archive.
- **Test:** `TestConcurrentStoresDoNotOverloadOneSlowPeer`.
