# A running gateway never loaded a renewed certificate

- **Found by:** A reading of the code.
- **Symptom:** After `custody renew` a gateway or dashboard still stopped working at the old expiry. A renewed `--tls-cert` was not presented either.
- **Cause:** Both were read once.
- **Fix:** The server reads its profile every 2 s, adopts a renewal for the same key, and replaces its connections. It reads the TLS files at most once a second, during a handshake, and keeps the previous pair while they do not match.
- **Cost:** Those reads.
- **Test:** `TestGatewayOutlivesItsFirstCertificate`, `TestGatewayPresentsARenewedTLSCertificate`.
