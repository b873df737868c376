# `aws s3 cp` of a large file failed on 1 Mbit/s

- **Found by:** A run of the aws CLI with its default ten concurrent parts, on a link with a queue of 100 ms.
- **Symptom:** Parts got 503, "peer made no progress for 3s", until the CLI gave up.
- **Cause:** Twenty chunks shared the link, and some connections lost packets for seconds. A chunk was repeated only if another had been stored meanwhile, which took over ten minutes.
- **Fix:** A chunk that stalls while others send bytes is repeated, and halves the number that the client sends at once. One that stalls alone, or on a dead link, fails as before.
  With that, 136 MiB took 1,327 s without a refusal, where their bytes alone need 1,141 s.
- **Cost:** If every receiver takes bytes and then fails, an upload fails after up to four timeouts instead of one.
- **Test:** `TestStarvedChunksAreRepeatedAmongFewerUntilOneFailsAlone`.
