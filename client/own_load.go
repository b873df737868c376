package client

import (
	"context"
	"sync"

	"custody/internal/protocol"
)

// ownLoad tracks the reads of one BulkReader by holder, so that it can tell when they are what overloads a holder.
type ownLoad struct {
	mutex   sync.Mutex
	holders map[PeerID]*holderLoad // Only those with reads.
}

type holderLoad struct {
	readCount, servedCount int
	nextEnd                chan struct{} // Closed when a served read ends.
}

// runRead passes the result of open to consume. It repeats an open that the holder refuses as
// overloaded for as long as the holder is serving other reads of this BulkReader.
func (l *ownLoad) runRead(ctx context.Context, holder PeerID, open func() (*Reader, error), consume func(*Reader, error)) {
	l.updateLoad(holder, func(load *holderLoad) { load.readCount++ })
	defer l.updateLoad(holder, func(load *holderLoad) { load.readCount-- })
	for {
		var nextEnd chan struct{}
		l.updateLoad(holder, func(load *holderLoad) { nextEnd = load.nextEnd })
		reader, err := open()
		if err == nil {
			l.serveRead(holder, reader, consume)
			return
		}
		var isOwnLoad bool
		l.updateLoad(holder, func(load *holderLoad) { isOwnLoad = load.servedCount > 0 || load.nextEnd != nextEnd })
		if !isOwnLoad || protocol.GetCode(err) != CodeOverloaded || ctx.Err() != nil {
			consume(nil, err)
			return
		}
		<-nextEnd
	}
}

func (l *ownLoad) serveRead(holder PeerID, reader *Reader, consume func(*Reader, error)) {
	l.updateLoad(holder, func(load *holderLoad) { load.servedCount++ })
	consume(reader, nil)
	_ = reader.Close() // consume has seen any failure.
	l.updateLoad(holder, func(load *holderLoad) {
		close(load.nextEnd)
		load.servedCount, load.nextEnd = load.servedCount-1, make(chan struct{})
	})
}

func (l *ownLoad) updateLoad(holder PeerID, update func(*holderLoad)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holders[holder] == nil {
		l.holders[holder] = &holderLoad{nextEnd: make(chan struct{})}
	}
	if update(l.holders[holder]); l.holders[holder].readCount == 0 {
		delete(l.holders, holder)
	}
}
