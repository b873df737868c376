# The reading page

**Problem.** Reading the archive needed a command line or an S3 tool. The page must answer a folder or a search within a second among 100,000 documents,
although the peers can neither sort nor search sealed names, and no stored document may run as script.

## Listings

Every page of a sorted folder, and every search, needs one whole listing in the gateway.

| Option | Result |
|---|---|
| List for each request | Rejected. It fetches 100,000 records, about 1 s here, for each search and each next page. |
| An index that the gateway refreshes on a timer, or builds at sign-in | Rejected without a measurement. On a slow link it would fetch every record for a user who opens one folder. Folders would be as old as the index. |
| An index on the gateway's disk | Rejected. The names would be on a disk in clear. |
| **List on demand, keep the result in memory, and label it** | Chosen. A folder is listed at each visit, and its pages share that listing. Searches share one for a minute, and the first typed character starts it. |

A request waits 600 ms, and then gets the best that exists, labelled as partial or outdated; the page asks again until the listing has ended. A listing that nobody asks for ends after 15 s.
Polls first were to send the age of the visit. That restarts the listing whenever the second request is slower than the first, so they echo a reading of the gateway's own clock instead.

The figures are in [performance.md](../docs/performance.md#the-reading-page).
The first search misses the second for its complete answer at 1,024 groups. A bare `List` of the same archive took 0.46–0.54 s at 64 groups and 0.83–0.98 s at 1,024, on the four cores that peers, gateway and browser share.
The page adds about 0.4 s to both, which was not profiled further: a user's first character starts the listing, and the test does not type.

## Sessions

A cookie would be simplest, but browsers send it to every port of a host, and the gateway is usually on 127.0.0.1. The token is therefore a header, as on the dashboard.
A video or PDF element cannot send one, so its URL has a ticket: an HMAC of the name and the version under the session's token. It opens nothing else, and ends with the session.
Fixing the version also keeps the ranges of one video from mixing two versions.

## Script

The page sends only listed media types, under a policy without script. That was not enough: a **presigned S3 URL** serves the stored `text/html` in the same origin,
where its script could have asked the open tabs for the token. Those responses now have the same policy, set after any stored headers. PDFs are exempt from its sandbox, but not from its ban on script.

## What the tests found

The pager was below the rows, which put it 100 presses of Tab away. It is now above them, and sticks to the top.

Three seeks in a video of 300 MB, stored as chunks, made 40 requests for 163 MB and took up to 1.1 s each: with `preload="metadata"`, Chromium drops the connection after about each megabyte.
With `preload="auto"` they take 0.3–0.4 s, and one request each. The price is that opening a video buffers it.

Without the policy on presigned responses, the test's HTML and SVG documents both ran their scripts.

## Later changes

Two of these choices were wrong. Shared listings gave [old search results](bugs/reading-page-shows-old-and-truncated-results.md), so every view now lists for itself.
The policy did not stop [connections and PDF dialogs](bugs/stored-document-reveals-its-reader.md), so those types are now downloaded.
