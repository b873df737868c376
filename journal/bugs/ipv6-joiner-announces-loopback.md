# An IPv6-only joiner announced 127.0.0.1

- **Found by:** An independent tester, on real processes.
- **Symptom:** A new peer that found no route at its first start stayed unreachable.
- **Cause:** Its placeholder counted as an IPv4 address, which only IPv4 observers may replace.
- **Fix:** IPv6 observers may replace a loopback address.
- **Cost:** None.
- **Test:** `TestIPv6ObserversReplaceALoopbackAddress`.
