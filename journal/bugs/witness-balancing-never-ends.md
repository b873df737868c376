# The balancing of witnesses never ended

- **Found by:** Independent testing of placement.
- **Symptom:** After one restart, an empty archive of 16 peers replaced 38 witnesses a second without end.
- **Cause:** Every group of a peer above its share tried to move its replica, by counts that lagged those moves. They overshot, and each wave caused the next.
- **Fix:** A group tries with a probability of twice the peer's surplus over its count. The same archive then made 4 replacements in 30 s, with 319 to 321 seats on each peer.
- **Cost:** The last seats return more slowly to a peer that has hundreds.
- **Test:** `TestBalancingOfManyGroupsEnds`
