# Clients joined two versions

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** After an overwrite ended a download, rclone and boto3 resumed it.
- **Cause:** They resume without a condition.
- **Fix:** A download is held in memory; beyond its limits the continuation is refused. It stays open across a gateway restart.
- **Cost:** Up to 512 MiB, and 20 s before the first byte.
- **Test:** None in the repository. The case that showed it passes on real processes.
