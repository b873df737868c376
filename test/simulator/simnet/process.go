package simnet

import (
	"math/rand/v2"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// WallClockOrigin is the reading of an accurate wall clock at simulated time zero.
const WallClockOrigin protocol.Timestamp = 1_800_000_000_000

// Process is one run of a peer or client, from its start to its crash. A restart is a new Process.
type Process struct {
	// ObserveRetention, unless nil, runs for each RetainConnection.
	ObserveRetention func(protocol.PeerID)

	Caller  protocol.Caller
	Address string
	Reactor *reactor.Reactor
	// WallClockOffset is the error of the process's wall clock.
	WallClockOffset time.Duration
	// ResolveAddress returns the address that the process has recorded for a peer. Nil means that it is always right.
	ResolveAddress func(protocol.PeerID) string
	// Relays, unless empty, makes the process outbound-only: a dial to it needs one of them.
	Relays []protocol.PeerID
	// IsRevoked reports whether the process knows an ID as revoked. Nil means that it knows none.
	IsRevoked func(protocol.PeerID) bool

	world          *World
	clockOrigin    time.Duration
	isCrashed      bool
	isPaused       bool
	backlog        []func() // Events that became due during a pause.
	pausedAt       time.Duration
	pausedDuration time.Duration // Of all pauses that have ended.
	wakeAt         time.Duration
	hasWake        bool

	connections []*Process // In the order of the first message.
	isConnected map[*Process]bool
	links       map[protocol.PeerID]*link
	// undeliveredSizes has the bytes that the process has sent to each other one, and that have not reached its reactor.
	undeliveredSizes map[*Process]int
}

// StartProcess adds a process. Its identity must have no running process.
func (w *World) StartProcess(caller protocol.Caller, address string) *Process {
	p := &Process{
		Caller: caller, Address: address, world: w, clockOrigin: w.now,
		isConnected: map[*Process]bool{}, links: map[protocol.PeerID]*link{}, undeliveredSizes: map[*Process]int{},
	}
	p.Reactor = reactor.New(reactor.Config{
		Self: caller.ID, Clock: p, Network: p, Logger: w.Logger.With("peer", caller.ID),
		Random: rand.New(rand.NewPCG(w.Random.Uint64(), 0)),
	})
	w.processes[caller.ID] = p
	return p
}

// GetMonotonicTime implements reactor.Clock.
func (p *Process) GetMonotonicTime() reactor.Instant { return p.world.now - p.clockOrigin }

// GetWallTime implements reactor.Clock.
func (p *Process) GetWallTime() protocol.Timestamp {
	return WallClockOrigin + protocol.Timestamp((p.world.now + p.WallClockOffset).Milliseconds())
}

// IsCrashed reports whether Crash was called.
func (p *Process) IsCrashed() bool { return p.isCrashed }

// IsPaused reports whether the process is between Pause and Resume.
func (p *Process) IsPaused() bool { return p.isPaused }

// Post runs callback as an event of the process after delay.
func (p *Process) Post(delay time.Duration, callback func()) {
	p.world.Schedule(delay, func() { p.Run(callback) })
}

// Run runs callback as an event of the process: now, at the end of a pause, or never after a crash.
// It must not be called from an event of the same process.
func (p *Process) Run(callback func()) {
	if p.isCrashed {
		return
	}
	if p.isPaused {
		p.backlog = append(p.backlog, callback)
		return
	}
	callback()
	if deadline, hasDeadline := p.Reactor.Flush(); hasDeadline {
		p.scheduleWake(p.clockOrigin + deadline)
	}
}

func (p *Process) scheduleWake(wakeAt time.Duration) {
	if p.hasWake && p.wakeAt <= wakeAt {
		return
	}
	p.wakeAt, p.hasWake = wakeAt, true
	p.world.Schedule(wakeAt-p.world.now, func() {
		if p.hasWake && p.wakeAt == wakeAt {
			p.hasWake = false
			p.Run(func() {})
		}
	})
}

// Pause holds back the process's events while its clocks advance, like SIGSTOP.
func (p *Process) Pause() {
	if !p.isPaused {
		p.isPaused, p.pausedAt = true, p.world.now
	}
}

// getRunningTime returns a clock that stands still during a pause. The process must not be paused.
func (p *Process) getRunningTime() time.Duration { return p.world.now - p.pausedDuration }

// RewindClocks removes duration from both clocks of a paused process, like the pause of a virtual machine.
func (p *Process) RewindClocks(duration time.Duration) {
	p.clockOrigin += duration
	p.WallClockOffset -= duration
}

// Resume runs the events that Pause held back.
func (p *Process) Resume() {
	if p.isPaused {
		p.pausedDuration += p.world.now - p.pausedAt
	}
	p.isPaused = false
	for _, callback := range p.backlog {
		p.Post(0, callback)
	}
	p.backlog = nil
}

// Crash ends the process. With closesConnections its peers notice at once, as after
// a kill; without, they notice only timeouts, as after a power failure.
func (p *Process) Crash(closesConnections bool) {
	p.isCrashed = true
	delete(p.world.processes, p.Caller.ID)
	for _, other := range p.connections {
		if closesConnections && !p.world.IsCut(p.Caller.ID, other.Caller.ID) {
			other.reportDisconnect(p.Caller.ID)
		}
	}
	p.backlog, p.connections, p.isConnected = nil, nil, nil
}
