# The volunteer's page

**Problem.** Reporting danger needed a terminal, and a volunteer in a hurry may not have used one for months. The page must be one bookmark away,
also during a pause. Benchmarks run hundreds of peers on one machine, so it may cost an idle peer next to nothing, and no port may stop a peer.

## Where it runs

The peer's process serves the page, but outside the `Peer`, which a pause destroys. The page is a client of the control socket and the data directory,
like `danger` and `doctor`. It therefore has no rule of its own for `SAFE`, and its wording of obstacles moved from the command into `volunteer/describe.go`.
`doctor` reads every copy, which a page cannot repeat every 15 s, so the page's checks rely on the peer's scrubbing.

## The port and the token

| Option | Result |
|---|---|
| A fixed port, and any other if it is busy | Rejected. On a machine with several peers the bookmark leads to whichever started first, and the page of one peer can take the `listen` port of another. |
| A token derived from the peer's key | Rejected. It needs no file, but the administrator issued that key, and a leaked token could not be replaced. |
| A token that the peer writes at its first start, and logs | Rejected. It costs each of thousands of benchmark peers an fsync, and other users can often read a log. |
| **Any free port; `custody page` saves it with a new token, and later starts try it first** | Chosen. A peer whose page nobody opens writes nothing, and refuses every request. |

If the saved port is taken, `custody page` also replaces the token, because the bookmark may have sent it to the other program.
The token stays in the URL, unlike the dashboard's: a bookmark without it would ask for a terminal again.
The command does not start a browser, whose command line would show the token to other users.

## Pause

A pause is one empty file, and reuses the planned stop of `active_hours`. It is no peer state: those are on the wire, and to others a paused peer is simply stopped.
Traffic was counted only under a monthly limit. Without one it is now saved with the uptime, so a crash loses at most 10 minutes of the count.

## Cost

30 idle peers of `custody dev --groups 4`, with and without `disable_page`, three times alternately, for 15 s each, on a shared machine:

| | Anonymous memory of a peer, kB | CPU of a peer, µs a second |
|---|---|---|
| With the page | 7,977; 7,752; 8,011 | 861; 710; 836 |
| Without | 7,761; 7,857; 7,845 | 767; 783; 770 |

Both differences are within the spread. The page has no timer, and builds its handler at the first request.

## The time estimate

On a real evacuation of about 20 s, the page said "About 159h53m35s left", and so would `danger --wait` have. Concurrent handoffs end together, so the rate came from the one small copy that had left.
It now comes from the bytes that the peer has sent, if those are more.

## A wrong guess

The browser test first held the evacuation with the fault proxy. The page then never said "All is well", and was right: behind that proxy a peer announces another address than the one that others reach.
