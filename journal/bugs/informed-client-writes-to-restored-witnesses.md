# A client that knew of a newer route wrote to restored witnesses

- **Found by:** An independent tester of [the comparisons on a slow uplink](known-routes-fill-a-slow-uplink.md), on real processes.
- **Symptom:** A gateway was suspended while its groups moved, and their founders were restored. It refused a read because it knew of a newer route. But it acknowledged a store at the founders, which was lost, and answered 404 for a later document.
- **Cause:** A view had shown the position of the newer route, which the client had not yet fetched. It compared that position only with isolated responses, and restored founders that are a majority of their own directory are not isolated after 30 s.
- **Fix:** While a client lacks a route that a view has shown, it compares every response with that position.
- **Cost:** Such a client repeats a request that a lagging witness has answered, and refuses until it obtains the route.
- **Still open:** [A client that has asked only the restored witnesses](suspended-client-believes-restored-witnesses.md).
- **Test:** `TestResponseFromARouteThatAViewShowsAsOutdatedIsRefused`.
