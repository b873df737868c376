# A limit of `TestSharesFollowUplinks` held only for its five schedules

With 85% of mixed uplinks in use, the test allowed each of five seeds a longest hold of 70 s. That is a speed target; P5 allows 120 s, and the case has no fault.
Three unrelated safety fixes each moved one seed above it, to between 70.4 and 71.8 s. One of those fixes was held back for that reason.

| Seeds 0 to 14 | Median | Above 70 s |
|---|---|---|
| 71a83a0 | 64.7 s | 77.2, 97.6, 105.2 |
| 0c985ef | 64.6 s | 70.4, 71.7 |

So the limit measured the luck of a schedule. That case now requires 70 s of most seeds, and 75 s of each. **This is weaker for a single seed.** Its seeds and workload are unchanged, and every other case keeps the 70 s.
