// Command baremove measures the least that a durable, encrypted move of objects costs without consensus.
//
// Pairs of peers in this process pass one batch back and forth over TLS. The sender reads and decrypts
// its file, and removes it after the acknowledgement. The receiver verifies each digest, encrypts each
// object under a new key, and synchronizes the new file and its directory.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	var shape batchShape
	parent := flag.String("dir", os.TempDir(), "`directory` on the file system to measure")
	pairCount := flag.Int("pairs", runtime.NumCPU(), "number of concurrent pairs of peers")
	duration := flag.Duration("duration", 5*time.Second, "duration of the measurement")
	flag.IntVar(&shape.objectSize, "size", 4096, "object size in bytes")
	flag.IntVar(&shape.objectCount, "batch", 64, "objects per batch")
	flag.Parse()
	if min(*pairCount, shape.objectSize, shape.objectCount) < 1 || *duration <= 0 {
		log.Fatal("expected positive values for -pairs, -size, -batch and -duration")
	}
	directory, err := os.MkdirTemp(*parent, "baremove-")
	if err == nil {
		err = errors.Join(measureMoves(directory, shape, *pairCount, *duration), os.RemoveAll(directory))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func measureMoves(directory string, shape batchShape, pairCount int, duration time.Duration) (err error) {
	pairs := make([][2]*peer, pairCount)
	for index := range pairs {
		if pairs[index], err = createPair(directory, shape); err != nil {
			return err
		}
	}
	var batchCount atomic.Int64
	var workers errgroup.Group
	start, startCPUTime := time.Now(), getCPUTime()
	for _, pair := range pairs {
		workers.Go(func() error {
			for sender, receiver := pair[0], pair[1]; time.Since(start) < duration; sender, receiver = receiver, sender {
				if err := moveBatch(sender, receiver); err != nil {
					return err
				}
				batchCount.Add(1)
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	objectCount, seconds := float64(batchCount.Load())*float64(shape.objectCount), time.Since(start).Seconds()
	fmt.Printf("bare move, %d bytes, batches of %d: %.0f objects/s, %.1f MB/s, %.1f µs of CPU per object\n", shape.objectSize, shape.objectCount,
		objectCount/seconds, objectCount*float64(shape.objectSize)/seconds/1e6, float64((getCPUTime()-startCPUTime).Microseconds())/objectCount)
	return nil
}

func moveBatch(sender, receiver *peer) error {
	var sides errgroup.Group
	sides.Go(func() error { return sender.closeOnError(sender.sendBatch()) })
	return errors.Join(receiver.closeOnError(receiver.receiveBatch()), sides.Wait())
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
