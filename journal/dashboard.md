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

- **The token is random unless a file gives one, also on loopback,** which every local account can reach. It replaces the check of `Host`.
- **Figures expire on both sides.** The server marks a survey as stale when its successor fails or is 8 s late (30 s with 12,000 peers). The page does so after 5 s without a reply,
  on a timer of its own. A timeout alone would not do: a frozen archive left "Healthy" up for 152 s, and a shorter one would fail slow surveys that still succeed.
- **One ordered list of rules gives the verdict** of `status` and the page. The page had its own list in JavaScript, which `status` could not use.
- **Evacuation progress counts objects only.** With replicas in it, a dead peer reached 75%, because its groups replaced it.
- **The count is "known lost".** A test showed 0 lost beside a corrupt document: `stat` probes the disk, but only a read or a handoff makes the holder tell its group.
  Reporting from the probe would make `ls` and `audit` change a peer's state, and gains one epoch unless rotation is paused.

## What the first screenshots showed

- An evacuation at 99% looked like a finished one, which is the one mistake that the page must not invite. A finished one now reads "disk empty".
- With one frozen peer a survey lasts 6 s, and every pending transfer appeared 6 s older than when its group reported it. A survey is now dated at its start.
