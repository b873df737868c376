// Command etcdswap measures how fast five etcd members on 127.0.0.1 change custody records by
// compare-and-swap. No object bytes move, no transaction conflicts, and TLS is off; fsync is on. It needs Linux.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

const (
	recordSize = 100
	// setupTimeout bounds the start of the members and the creation of the keys.
	setupTimeout = 5 * time.Minute
)

type workload struct {
	client      *clientv3.Client
	concurrency int
	batchSize   int
	// epochs has the current epoch of each batch of keys. Worker w owns the batches w, w+concurrency, and so on.
	epochs []int
}

func main() {
	var load workload
	binary := flag.String("etcd", "etcd", "`path` of the etcd server")
	parent := flag.String("dir", os.TempDir(), "`directory` on the file system to measure")
	keyCount := flag.Int("keys", 1_000_000, "number of records")
	duration := flag.Duration("duration", 6*time.Second, "duration of the measurement")
	flag.IntVar(&load.concurrency, "concurrency", 64, "number of transactions in flight")
	flag.IntVar(&load.batchSize, "batch", 64, "records per transaction; etcd accepts at most 128")
	flag.Parse()
	if min(load.concurrency, load.batchSize) < 1 || *keyCount < load.concurrency*load.batchSize || *duration <= 0 {
		log.Fatal("expected positive values for -concurrency, -batch and -duration, and -keys of at least -concurrency times -batch")
	}
	load.epochs = make([]int, *keyCount/load.batchSize)
	members, err := startCluster(*binary, *parent)
	if err == nil {
		err = errors.Join(load.measureSwaps(members, *duration), members.stopMembers())
	}
	if err != nil {
		log.Fatal(err)
	}
}

func (w *workload) measureSwaps(members *cluster, duration time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), setupTimeout+duration)
	defer cancel()
	if w.client, err = members.connectToLeader(ctx); err != nil {
		return err
	}
	defer w.client.Close()
	if _, err := w.advanceEpochs(ctx, func(visitIndex int) bool { return visitIndex < len(w.epochs) }); err != nil {
		return fmt.Errorf("create the keys: %w", err)
	}
	startCPUTime, startErr := members.getCPUTime()
	start := time.Now()
	recordCount, err := w.advanceEpochs(ctx, func(int) bool { return time.Since(start) < duration })
	seconds := time.Since(start).Seconds()
	endCPUTime, endErr := members.getCPUTime()
	if err := errors.Join(startErr, err, endErr); err != nil {
		return err
	}
	fmt.Printf("etcd, %d swaps per transaction: %.0f records/s, %.1f µs of CPU per record\n",
		w.batchSize, float64(recordCount)/seconds, float64((endCPUTime-startCPUTime).Microseconds())/float64(recordCount))
	return nil
}

// advanceEpochs makes each worker cycle through its batches while isDue holds, and returns the number of records changed.
func (w *workload) advanceEpochs(ctx context.Context, isDue func(visitIndex int) bool) (int64, error) {
	var recordCount atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	for worker := range w.concurrency {
		workers.Go(func() error {
			for visitIndex, batch := worker, worker; isDue(visitIndex); visitIndex += w.concurrency {
				if err := w.swapBatch(ctx, batch); err != nil {
					return err
				}
				recordCount.Add(int64(w.batchSize))
				if batch += w.concurrency; batch >= len(w.epochs) {
					batch = worker
				}
			}
			return nil
		})
	}
	err := workers.Wait()
	return recordCount.Load(), err
}

// swapBatch begins the next epoch of a batch's records in one transaction. In epoch 0 they do not exist.
func (w *workload) swapBatch(ctx context.Context, batch int) error {
	const goldenRatio = 0x9e3779b97f4a7c15 // Scatters the keys of a batch, like hashed object IDs.
	epoch := w.epochs[batch]
	current, next := fmt.Sprintf("%0*d", recordSize, epoch), fmt.Sprintf("%0*d", recordSize, epoch+1)
	var comparisons []clientv3.Cmp
	var puts []clientv3.Op
	for index := range w.batchSize {
		key := fmt.Sprintf("%016x", uint64(batch*w.batchSize+index)*goldenRatio)
		if puts = append(puts, clientv3.OpPut(key, next)); epoch > 0 {
			comparisons = append(comparisons, clientv3.Compare(clientv3.Value(key), "=", current))
		}
	}
	response, err := w.client.Txn(ctx).If(comparisons...).Then(puts...).Commit()
	if err == nil && !response.Succeeded {
		err = fmt.Errorf("batch %d is not in the expected epoch %d", batch, epoch)
	}
	w.epochs[batch]++
	return err
}
