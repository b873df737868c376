package peer

// witnessLog implements witness.Log. One long-lived goroutine does the writes,
// because each completion runs Raft, whose stack a new goroutine would have to grow again.
type witnessLog struct {
	peer       *Peer
	operations chan logOperation // Never full: the witness runs one operation at a time.
}

type logOperation struct {
	write func() error
	done  func(error)
}

func (p *Peer) startWitnessLog() *witnessLog {
	log := &witnessLog{peer: p, operations: make(chan logOperation, 1)}
	p.tasks.Go(log.runOperations)
	return log
}

func (l *witnessLog) NeedsRewrite() bool { return l.peer.disk.witnessLog.NeedsRewrite() }

func (l *witnessLog) Append(record []byte, done func(error)) {
	l.operations <- logOperation{func() error { return l.peer.disk.witnessLog.Append(record) }, done}
}

func (l *witnessLog) Rewrite(records [][]byte, done func(error)) {
	l.operations <- logOperation{func() error { return l.peer.disk.witnessLog.Rewrite(records) }, func(err error) {
		if err == nil && len(records) == 0 {
			l.peer.disk.watermarks.removeFile()
		}
		done(err)
	}}
}

func (l *witnessLog) runOperations() {
	for {
		select {
		case operation := <-l.operations:
			// The log is opened by path, so a write must not reach a directory that replaced this peer's.
			err := l.peer.disk.CheckPresent()
			if err == nil {
				err = operation.write()
			}
			l.peer.host.Run(func() {
				l.peer.disk.witnessLogErr = err
				operation.done(l.peer.stopIfVanished(err))
			})
		case <-l.peer.host.GetStopSignal():
			return
		}
	}
}
