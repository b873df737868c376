//go:build linux

package blobstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/internal/protocol"
	"custody/test/testassert"
)

const benchmarkStoreCount = 32

type workload struct {
	name       string
	batchCount int // The most objects in a batch.
	liveBytes  int64
	drawSize   func(*rand.Rand) int64
	// isFragmented wipes one in eight objects singly before the rest of its batch.
	isFragmented bool
}

func drawSmallSize(*rand.Rand) int64 { return 4096 }

// drawLognormalSize has a mean of 200 KB, and returns 32 MiB once in 2,000 calls.
func drawLognormalSize(random *rand.Rand) int64 {
	if random.IntN(2000) == 0 {
		return 32 << 20
	}
	return min(int64(183_000*math.Exp(random.NormFloat64()-0.5)), 32<<20)
}

// BenchmarkRotation keeps many stores at a constant size. One operation stores
// a batch, and reads and wipes a random older one. Use a fixed -benchtime, such as 3000x.
func BenchmarkRotation(b *testing.B) {
	for _, load := range []workload{
		{"4KiB/batch=1", 1, 1 << 20, drawSmallSize, false},
		{"4KiB/batch=16", 16, 4 << 20, drawSmallSize, false},
		{"4KiB/batch=64", 64, 13 << 20, drawSmallSize, false},
		{"4KiB/batch=256", 256, 13 << 20, drawSmallSize, false},
		{"4KiB/batch=64/fragmented", 64, 13 << 20, drawSmallSize, true},
		{"lognormal/batch=16", 16, 64 << 20, drawLognormalSize, false},
		{"lognormal/batch=16/fragmented", 16, 64 << 20, drawLognormalSize, true},
	} {
		b.Run(load.name, func(b *testing.B) { benchmarkRotation(b, load) })
	}
}

// objectSource supplies objects with precomputed digests.
type objectSource struct {
	contents []byte
	labels   []protocol.Label
}

func newObjectSource(load workload) *objectSource {
	random := rand.New(rand.NewPCG(1, 2))
	source := &objectSource{contents: generateContents(protocol.Label{Size: 32 << 20})}
	for range 4000 {
		size := load.drawSize(random)
		source.labels = append(source.labels, protocol.Label{Size: size, Digest: sha256.Sum256(source.contents[:size])})
	}
	return source
}

type rotatingStore struct {
	*Store
	load                   workload
	source                 *objectSource
	random                 *rand.Rand
	live                   [][]protocol.Label
	liveBytes              int64
	transfer               protocol.TransferID
	objectCount, byteCount int64
}

// getBenchmarkGroup gives each batch a group of which the store has no other, as in a large archive.
func getBenchmarkGroup(transfer protocol.TransferID) protocol.GroupID {
	return protocol.GroupID(transfer % protocol.MaxGroupCount)
}

// storeBatch stores between half of the workload's batch count and all of it.
func (s *rotatingStore) storeBatch() error {
	s.transfer++
	labels := make([]protocol.Label, s.load.batchCount-s.random.IntN(s.load.batchCount/2+1))
	for i := range labels {
		labels[i] = s.source.labels[s.random.IntN(len(s.source.labels))]
		labels[i].Transfer = s.transfer
		binary.BigEndian.PutUint64(labels[i].Object[:], s.random.Uint64())
	}
	writer, err := s.CreateBatch(getBenchmarkGroup(s.transfer), s.transfer, labels)
	if err != nil {
		return err
	}
	defer writer.Discard()
	var contents bytes.Reader
	for i, label := range labels {
		contents.Reset(s.source.contents[:label.Size])
		if err := writer.WriteObject(i, &contents); err != nil {
			return err
		}
		s.objectCount, s.byteCount, s.liveBytes = s.objectCount+1, s.byteCount+label.Size, s.liveBytes+label.Size
	}
	if _, err := writer.SyncBytes(); err != nil {
		return err
	}
	s.live = append(s.live, labels)
	return writer.WriteKeys(testStoredAt)
}

func (s *rotatingStore) wipeLabels(labels ...protocol.Label) error {
	for _, label := range labels {
		s.liveBytes -= label.Size
	}
	return s.Wipe(getBenchmarkGroup(labels[0].Transfer), getRefs(labels...))
}

func (s *rotatingStore) sendBatch() error {
	index := s.random.IntN(len(s.live))
	labels := s.live[index]
	s.live = slices.Delete(s.live, index, index+1)
	reader := s.NewReader(getBenchmarkGroup(labels[0].Transfer), getRefs(labels...))
	defer reader.Close()
	for i := range labels {
		if err := reader.CopyObject(io.Discard, i); err != nil {
			return err
		}
	}
	return s.wipeLabels(labels...)
}

func (s *rotatingStore) wipeRandomObject() error {
	batch := &s.live[s.random.IntN(len(s.live))]
	if len(*batch) < 2 {
		return nil
	}
	index := s.random.IntN(len(*batch))
	label := (*batch)[index]
	*batch = slices.Delete(*batch, index, index+1)
	return s.wipeLabels(label)
}

func (s *rotatingStore) rotateBatch() error {
	err := s.storeBatch()
	for i := 0; err == nil && s.load.isFragmented && i < s.load.batchCount/8; i++ {
		err = s.wipeRandomObject()
	}
	for err == nil && s.liveBytes > s.load.liveBytes {
		err = s.sendBatch()
	}
	return err
}

// rotateStores runs the stores concurrently for as long as shouldContinue holds.
func rotateStores(b *testing.B, stores []*rotatingStore, shouldContinue func(*rotatingStore) bool) {
	var group errgroup.Group
	for _, store := range stores {
		store.objectCount, store.byteCount = 0, 0
		group.Go(func() (err error) {
			for err == nil && shouldContinue(store) {
				err = store.rotateBatch()
			}
			return err
		})
	}
	testassert.RequireNoError(b, group.Wait())
}

func readResourceUsage(b *testing.B) (cpu time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	testassert.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	counters, err := os.ReadFile("/proc/self/io")
	testassert.RequireNoError(b, err)
	_, counter, _ := strings.Cut(string(counters), "\nwrite_bytes:")
	_, err = fmt.Sscan(counter, &writtenBytes)
	testassert.RequireNoError(b, err)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), writtenBytes
}

func benchmarkRotation(b *testing.B, load workload) {
	if b.N == 1 {
		return // The testing package's trial run would only repeat the warm-up.
	}
	source := newObjectSource(load)
	stores := make([]*rotatingStore, benchmarkStoreCount)
	for i := range stores {
		store, _ := openTestStore(b, b.TempDir(), Options{})
		stores[i] = &rotatingStore{Store: store, load: load, source: source, random: rand.New(rand.NewPCG(3, uint64(i)))}
	}
	rotateStores(b, stores, func(store *rotatingStore) bool { return store.byteCount < 2*load.liveBytes })

	var startedCount atomic.Int64
	startCPU, startWrittenBytes := readResourceUsage(b)
	b.ResetTimer()
	rotateStores(b, stores, func(*rotatingStore) bool { return startedCount.Add(1) <= int64(b.N) })
	b.StopTimer()
	endCPU, endWrittenBytes := readResourceUsage(b)

	var objectCount, byteCount, liveBytes, diskBytes float64
	for _, store := range stores {
		objectCount, byteCount = objectCount+float64(store.objectCount), byteCount+float64(store.byteCount)
		liveBytes, diskBytes = liveBytes+float64(store.liveBytes), diskBytes+float64(store.GetUsage().DiskBytes)
	}
	b.ReportMetric(objectCount/b.Elapsed().Seconds(), "objects/s")
	b.ReportMetric(byteCount/1e6/b.Elapsed().Seconds(), "MB/s")
	b.ReportMetric(float64((endCPU-startCPU).Microseconds())/objectCount, "cpu-µs/object")
	b.ReportMetric(float64(endWrittenBytes-startWrittenBytes)/byteCount, "written/payload")
	b.ReportMetric(diskBytes/liveBytes, "disk/live")
}
