# A read was refused 15 s after its holder had returned at a new address

- **Found by:** The simulator: seed 486 of `TestRescueSeeds`, once [another fix](deposed-leader-confirms-a-moved-copy.md) had changed its schedule.
- **Symptom:** "It answers no ping", without any fault. No copy was lost.
- **Cause:** The client had dialled the old address just before it learnt the new one. The refusal of that dial failed every call to the peer, including the ping. Only a ping on an open connection was repeated.
- **Fix:** Every ping that fails before its deadline is repeated once.
- **Cost:** One more dial before a stopped holder is refused.
- **Test:** That seed, and `TestPresenceCheckOutlastsTheFailureOfAnEarlierDial`.
