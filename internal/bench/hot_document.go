package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"custody/client"
)

// hotClientCount is the number of clients, each with its own connections, that read the hot document.
const hotClientCount = 64

// hotDocument is one document of the mean size that many clients read. The other operations avoid it.
type hotDocument struct {
	index   int
	clients []*client.Client
	closers []func()
}

// openHotDocument returns a document whose close the caller must call, also after an error.
func (b *benchmark) openHotDocument(ctx context.Context) (*hotDocument, error) {
	getDeviation := func(index int) int64 {
		return max(b.Dataset.GetSize(index)-lognormalMean, lognormalMean-b.Dataset.GetSize(index))
	}
	hot := &hotDocument{index: b.Shard.getIndex(0)}
	for rank := range b.objectCount {
		index := b.Shard.getIndex(rank)
		if _, isDeleted := b.oracle.getFloor(index); !isDeleted && getDeviation(index) <= getDeviation(hot.index) {
			hot.index = index
		}
	}
	for range hotClientCount {
		reader, closeClient, err := b.openClient(ctx)
		if err != nil {
			return hot, err
		}
		hot.clients, hot.closers = append(hot.clients, reader), append(hot.closers, closeClient)
	}
	return hot, nil
}

func (h *hotDocument) close() {
	for _, closeClient := range h.closers {
		closeClient()
	}
}

func (t *traffic) readHotDocument(ctx context.Context, scheduledAt time.Time) {
	open := newOpener(ctx, t.hot.clients[rand.IntN(hotClientCount)])
	t.measureOperation(scheduledAt, func() (Verdict, error) { return t.readObjectWith(t.hot.index, open) }, t.series[SeriesHotRead])
}
