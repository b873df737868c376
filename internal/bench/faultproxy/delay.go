package faultproxy

import (
	"bytes"
	"io"
	"net"
	"time"
)

// maxDelayedChunkCount bounds the bytes in flight in one direction of a connection, as a TCP window does.
const maxDelayedChunkCount = 256

// halfCloser is the sending half of a connection.
type halfCloser interface {
	io.Writer
	CloseWrite() error
}

// delayLine is a halfCloser that passes each call on to another after a fixed delay.
type delayLine struct {
	delay   time.Duration
	chunks  chan delayedChunk
	stopped chan struct{}
}

type delayedChunk struct {
	bytes []byte
	isEnd bool
	dueAt time.Time
}

func startDelayLine(output halfCloser, delay time.Duration) *delayLine {
	line := &delayLine{delay: delay, chunks: make(chan delayedChunk, maxDelayedChunkCount), stopped: make(chan struct{})}
	go func() {
		defer close(line.stopped)
		for chunk := range line.chunks {
			time.Sleep(time.Until(chunk.dueAt))
			if chunk.isEnd {
				_ = output.CloseWrite()
			} else if _, err := output.Write(chunk.bytes); err != nil {
				return
			}
		}
	}()
	return line
}

func (l *delayLine) Write(source []byte) (int, error) {
	if err := l.enqueueChunk(delayedChunk{bytes: bytes.Clone(source)}); err != nil {
		return 0, err
	}
	return len(source), nil
}

func (l *delayLine) CloseWrite() error { return l.enqueueChunk(delayedChunk{isEnd: true}) }

func (l *delayLine) enqueueChunk(chunk delayedChunk) error {
	chunk.dueAt = time.Now().Add(l.delay)
	select {
	case l.chunks <- chunk:
		return nil
	case <-l.stopped:
		return net.ErrClosed
	}
}

// drainChunks waits until the queued chunks are passed on. No other call may follow it.
func (l *delayLine) drainChunks() {
	close(l.chunks)
	<-l.stopped
}
