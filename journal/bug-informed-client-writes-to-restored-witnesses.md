# A client that knew of a newer route wrote to restored witnesses

- **Found by:** An independent tester of [the comparisons on a slow uplink](bug-known-routes-fill-a-slow-uplink.md), on real processes.
- **Symptom:** A gateway was suspended while its groups moved, and their founders were restored. It refused a read because it knew of a newer route. But it acknowledged a store at the founders, which was lost, and answered 404 for a later document.
- **Cause:** A view had shown the position of the newer route, which the client had not yet fetched. It compared that position only with isolated responses, and restored founders that are a majority of their own directory are not isolated after 30 s.
- **Fix:** While a client lacks a route that a view has shown, it compares every response with that position.
- **Cost:** Such a client repeats a request that a lagging witness has answered, and refuses until it obtains the route.
- **Still open:** After a suspension of 80 s, 8 of 12 gateways asked only the five founders, which had last answered them. They served overwritten versions, and their stores were lost. No fix was built. That is [the known issue of a new client](bug-restored-witnesses-answer.md), whose test does not suspend one. Two simulator scripts with a paused client and five restored witnesses of nine peers did not show it.
- **Test:** `TestResponseFromARouteThatAViewShowsAsOutdatedIsRefused`.
