package clients

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// A store to a mapped page that is already dirty does not change the modification time.
func TestFileThatChangesThroughAMappingIsNotStored(t *testing.T) {
	t.Parallel()
	const size = 128 << 20
	cluster, source := harness.StartSmallCluster(t, false), t.TempDir()
	harness.WriteFileTree(t, source, testcluster.Documents{"scan": make([]byte, size)})
	path := filepath.Join(source, "scan")
	file := testassert.RequireValue(os.OpenFile(path, os.O_RDWR, 0))
	defer file.Close()
	mapping := testassert.RequireValue(syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
	var writer sync.WaitGroup
	t.Cleanup(func() {
		writer.Wait()
		testassert.RequireNoError(t, syscall.Munmap(mapping))
	})
	writer.Go(func() {
		for counter := uint64(1); t.Context().Err() == nil; counter++ {
			binary.BigEndian.PutUint64(mapping, counter)
			binary.BigEndian.PutUint64(mapping[size-8:], counter)
			time.Sleep(time.Millisecond)
		}
	})
	redirected := cluster.NewCommand("put", "b/scan", "-")
	redirected.Stdin = file
	for _, command := range []*testcluster.Command{cluster.NewCommand("import", source, "b"), cluster.NewCommand("put", "b/scan", path), redirected} {
		harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(1).Stderr, "changed while it was read")
	}
	cluster.RunCommand("stat", "b/scan").ExpectExitCode(3)
}

func TestPutStoresTheRestOfAFileOnStdin(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartSmallCluster(t, false), t.TempDir()
	harness.WriteFileTree(t, source, testcluster.Documents{"scan": []byte("header contents")})
	file := testassert.RequireValue(os.Open(filepath.Join(source, "scan")))
	defer file.Close()
	testassert.RequireValue(file.Read(make([]byte, len("header "))))
	command := cluster.NewCommand("put", "b/scan", "-")
	command.Stdin = file
	command.WaitForOutput().ExpectExitCode(0)
	if actual := cluster.RunCommand("get", "b/scan", "-").ExpectExitCode(0).Stdout; actual != "contents" {
		t.Errorf("the document is %q, expected the rest of the file", actual)
	}
}
