# Following the guides without knowing the project

The guides' authors know what a command needs, so they cannot tell what a guide omits. A model that had not seen the project therefore read the README and the architecture page, explained them, and followed every guide before it read any code.

## What it understood

Its account of a handoff and of a read agreed with protocol.md. Its account of a rebuild did not: it took a day's absence for the only cause, and did not know whether parity moves, or what a stripe of fewer than 8 documents is.
It could not tell who aborts a transfer, nor define alert, bucket, hold and overdue. The architecture page now says all of that.

## What it ran

Everything ran on real processes on loopback, in a network namespace. The peer list, roster, passphrase file, `peer.toml`, profile, metadata table, attestation, manifest and list of seized peers had CRLF, and all but the passphrase file a byte order mark. Each was accepted.

| Page | Steps | Result |
|---|---|---|
| README | `dev` and its commands, from a Linux release archive and after `go install`, outside the checkout | As described |
| Operator | 20 peers, key backup and restore, roster, renewal, audit, alert, `finalize --dry-run`, drain, a bundle of 7 peers | As described. After an import, `status` tolerated 2 lost holders, as the guide's table says. With a 21st peer that had paused and evacuated, and after an alert, it tolerated 1. |
| Operator, raid | 3 of 21 peers killed, the majority of one group; `recover --seized`, repair, `salvage` | The recovery took 47 s. All 400 imported files matched. 3 documents that `put` and S3 had stored within the last 70 s had no parity, and were listed as lost. That run preceded [early stripes](early-stripes.md). |
| Volunteer | Join, the page by curl, storage and upload limits, pause, danger, leave, `service install --root` | As described |
| Researcher | Every command, and a document of 80 MB | As described |
| Archivist | Collection, bag, attestation, manifests, hold, epoch, key rotation | Two commands failed, see below |
| S3, Go package | aws CLI, rclone, boto3; a separate module | As described |

No read returned wrong bytes. It did not run systemd, a browser, Prometheus or an upgrade from an earlier release.

## What it found

| Finding | Change |
|---|---|
| `put s3://letters/a` succeeded, into a bucket named `s3:`. That is outside the intended collection, and under the key of every reader. | `put` and `import` refuse that prefix. The other commands still reach such documents. Removing the prefix silently was rejected, because it would change which document an existing command line replaces. |
| The archivist guide's collection had the name of the other guides' bucket, so whichever came second failed. Another example named a collection that no step created. | One collection, with its own name |
| No page said how to build a release archive, or where a volunteer gets one. | The README and the guides say so. |
| `--max-storage 10 GB` gave `unknown command "GB"`, and a missing argument `accepts 2 arg(s)`. | One wrapper gives every command's syntax. |
| Swapped arguments of `put` and `import` gave only a failed `stat`. | The error names their order. |
| `join` said "at most 1.5 GB", and then stated the cost of 2 GB. | It states the default, with parity, first, and each case with its own limit. |
| A delete under a hold advised checking the role, a port in use named no setting, and a finished upgrade said "0 groups would rise". | Reworded |
| After a raid, `ls --holder` says "retry later" if a group has lost its majority, but the recovery must not wait. | The guide says to go on. |

Left as they are: a denied request names its wire message, such as `PrepareStore`; some counts read "1 documents"; and `leave` can print "the peer does not respond" once, just before `SAFE`.
