# A large PUT outlasted the 60 s of the AWS tools

- **Found by:** A calculation: 256 MiB take 107 s on a 20 Mbit/s uplink.
- **Symptom:** The tool sent the document again after each minute.
- **Cause:** The gateway was silent until the holder had the whole document.
- **Fix:** It sends botocore `100 Continue` every 15 s. An early 200, as S3 sends for a copy, would be a false success for a PUT.
- **Cost:** Other clients may limit the number of interim responses, so they get none.
- **Test:** `TestGatewayKeepsBotocoreWaitingForASlowWrite`.
