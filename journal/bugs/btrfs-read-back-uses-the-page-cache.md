# On btrfs, a part of the read-back came from the page cache

- **Found by:** An independent tester, who compared `read_bytes` in `/proc` with the stored bytes: 0.85 on btrfs.
- **Cause:** The reader used direct I/O only where `statx` reports its alignment, which btrfs does not. Its fallback evicted each range with `fadvise` before it read it. That call skips a large folio that extends beyond the range, and reports no error.
- **Fix:** Where no alignment is reported, the reader also asks for direct I/O, since whole pages suit every such file system. It still evicts the range, because btrfs silently serves an inline or compressed extent from the cache. The ratio is now 1.007.
- **Rejected:** Evicting a wider range. A folio that another batch has just dirtied would still stay.
- **Lesson:** `FADV_DONTNEED` is advice. Measure the device's reads.
- **Test:** `TestEveryByteIsReadBackFromTheDevice`.
