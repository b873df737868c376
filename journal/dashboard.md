# Dashboard

## Problem

One survey asks every group and every peer: 13,024 requests at full size. The page must be live for a newcomer with 12 peers,
and must neither load the archive nor slow the browser with 12,000.

## Decisions

These were reasoned, not compared by measurement. The page was tested with a synthetic survey of 12,000 peers, not a real archive of that size.

- **One poller, started by a request and stopped 5 s after the last.** Hidden tabs send none. The pause between surveys is 1 ms per peer and at least 1 s.
  The charts therefore start empty; long-term series belong in Prometheus.
- **Browsers poll totals and pages of six rows.** Server-sent events would need state for each browser's page positions. With 12,000 peers the tests keep
  each response below 4 KB and the page below 500 elements.
- **The handoff rate compares only surveys that the same groups answered.** The total omits a group without a majority, so its return would show its whole history as a spike.
- **The token is a bearer header**, read from a form or the URL fragment. Without a cookie there is no cross-site request to defend against.
- **Text only.** The content security policy requires Trusted Types, so Chromium rejects any string that is assigned as markup.

## What the first screenshots showed

- An evacuation at 99% looked like a finished one, which is the one mistake that the page must not invite. A finished one now reads "disk empty".
- With one frozen peer a survey lasts 6 s, and every pending transfer appeared 6 s older than when its group reported it. A survey is now dated at its start.
