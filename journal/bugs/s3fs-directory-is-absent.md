# s3fs took a directory for absent while a group had no majority

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes.
- **Symptom:** `cat` of a readable document gave ENOENT, and `rm -f` exited with 0. `cp -r` into such a directory overwrote its documents.
- **Cause:** s3fs 1.90 finds a directory without a marker by a listing, which needs every group. If that fails, it returns the result of its last HeadObject, a true 404 for `KEY_$folder$`.
- **Fix:** That HeadObject gets 404 only if every group confirms that `KEY/` is empty. A listing with entries still overrides its error. The rule needs no state.
- **Cost:** One more shallow listing for each lookup of an absent path or of such a directory. While a group has no majority, those lookups fail with EIO, so the mount creates no file. A flat directory of 10,000 takes 9.2 s instead of 5.7 s at 8 Mbit/s. A directory that has only keys such as `KEY//x`, which s3fs hides, gives EIO.
- **A regression:** That listing was recursive at first. A further tester showed that `cat` in a tree of 40,000 documents took 7 s instead of 0.4 s at 8 Mbit/s. `TestS3fsLookupOfADirectoryDownloadsNoSubtree`.
- **Still open:** With EIO instead of ENOENT, `cp -r SOURCE DIRECTORY` of coreutils 9.1 overwrote the same document, if the outage ended after its first lookup. It does so on a local disk too, where `strace` injected one EIO. Only the answer "a directory" prevents that, and the gateway cannot give it without a majority. The requests that follow are also those of a deliberate overwrite after an outage. `TestKnownIssueCopyOverwritesADirectoryAfterAFailedLookup` replays them.
- **Open with s3fs 1.97:** A further tester showed the first symptom there, because that release ends its lookups with `KEY/`. The rule was built for that key too. `cat` then gave EIO, but `rm -f` still exited with 0 and left the document (one run), so it was not kept. `TestKnownIssueLaterS3fsTakesADirectoryForAbsent`.
- **Test:** `TestGatewayLetsS3fsTakeNoDirectoryForAbsent`.
