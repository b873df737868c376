# A future date stopped the monthly reset, and summer time shifted the active hours

- **Found by:** Independent testing of volunteers' limits.
- **Symptom:** After one run with a date years ahead, a peer whose monthly traffic was used up stayed paused until that date. West of UTC, hours that began at 02:00 began at 01:00 on the day on which summer time skips that hour.
- **Cause:** The count began anew only in a month after the saved one. `time.Date` may resolve a skipped time in either direction.
- **Fix:** The count also saves an earlier month that the clock shows, and begins anew when the clock passes that one without returning to the saved one. Adopting the earlier month would have freed the traffic after each boot without a clock. A skipped time now means the time of the change.
- **Cost:** None.
- **Test:** `TestWrongClockNeitherFreesTrafficNorStopsTheMonthlyReset`, `TestDailyHoursInTheSkippedHourBeginOrEndAtTheChange`
