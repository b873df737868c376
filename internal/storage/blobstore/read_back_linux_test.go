package blobstore

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testdisk"
)

// getDeviceReadCount returns the bytes that the calling thread has fetched from block devices.
func getDeviceReadCount() (byteCount int64) {
	_, field, _ := strings.Cut(string(testassert.RequireValue(os.ReadFile("/proc/thread-self/io"))), "\nread_bytes:")
	testassert.RequireValue(fmt.Sscan(field, &byteCount))
	return byteCount
}

func TestEveryByteIsReadBackFromTheDevice(t *testing.T) {
	const objectCount, objectSize = 10, 1_000_000
	for name, mountDisk := range map[string]func(testing.TB, int64) *testdisk.Disk{"btrfs": testdisk.MountBtrfs, "ext4": testdisk.MountExt4} {
		t.Run(name, func(t *testing.T) {
			store, _ := openTestStore(t, mountDisk(t, 1<<30).Path, Options{})
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			startCount := getDeviceReadCount()
			for index := range objectCount {
				storeObjects(t, store, protocol.TransferID(1+index), objectSize)
			}
			if count := getDeviceReadCount() - startCount; count < objectCount*objectSize {
				t.Errorf("%d bytes were read from the device, expected at least %d", count, objectCount*objectSize)
			}
		})
	}
}
