# A client that knew the newer route believed a restored leader

- **Found by:** An independent tester of [the fix for restored witnesses](restored-witnesses-in-newer-route.md), on real processes.
- **Symptom:** Six of eight peers were restored to before the replacement of a witness, and could not reach the other two. From 30 s after their start, a gateway that had used the newer route answered 404 for an acknowledged document.
- **Cause:** A client compared only isolated answers with its route, and the restored neighbours kept the witnesses from counting as isolated.
- **Fix:** Every request names the caller's route. A leader whose log lacks it, and a replica that has applied another entry there, refuse that request. A holder reports its route with every read, and the client refuses an older one than its own.
- **Cost:** A read is repeated if the client learns of a new route while it waits.
- **Test:** `TestClientThatKnowsANewerRouteBelievesNoRestoredWitness`, `TestLocationFromAnOlderRouteThanTheClientsIsRefused`.
