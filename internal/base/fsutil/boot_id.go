package fsutil

// BootIDPath is the file in which Linux has an ID that changes whenever the page cache is lost.
const BootIDPath = "/proc/sys/kernel/random/boot_id"
