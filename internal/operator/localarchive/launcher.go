// Package localarchive runs peers as separate processes on this machine.
//
// A peer process never outlives the process that launched it.
package localarchive

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"

	"custody/internal/base/concurrency"
)

// Config holds the settings that all peers of a Launcher share.
type Config struct {
	Binary      string   // Path of the custody executable.
	Arguments   []string // Appended to "peer --data-dir DIRECTORY".
	Environment []string // KEY=VALUE pairs, added to this process's environment.
}

// Launcher is a set of peer processes. It is safe for concurrent use.
type Launcher struct {
	config Config
	mutex  sync.Mutex
	peers  []*Peer
}

// NewLauncher returns a Launcher without peers.
func NewLauncher(config Config) *Launcher { return &Launcher{config: config} }

// AddPeer registers a peer without starting it.
func (l *Launcher) AddPeer(spec PeerSpec) *Peer {
	peer := &Peer{PeerSpec: spec, config: l.config}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.peers = append(l.peers, peer)
	return peer
}

// RemovePeer makes the Launcher forget a peer that is not running.
func (l *Launcher) RemovePeer(peer *Peer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.peers = slices.DeleteFunc(l.peers, func(other *Peer) bool { return other == peer })
}

// GetPeers returns the peers in the order in which they were added.
func (l *Launcher) GetPeers() []*Peer {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.peers)
}

// StartAll starts every peer that is not running, two per core at a time, and waits until each is ready.
// After an error, the peers that have started keep running.
func (l *Launcher) StartAll(ctx context.Context) error {
	stopped := slices.DeleteFunc(l.GetPeers(), (*Peer).IsRunning)
	return concurrency.VisitItems(ctx, stopped, 2*runtime.NumCPU(), func(ctx context.Context, _ int, peer *Peer) error {
		return peer.Start(ctx)
	})
}

// StopAll calls Stop on every peer at once, and returns when all have exited.
func (l *Launcher) StopAll(ctx context.Context) error {
	peers := l.GetPeers()
	failures := make([]error, len(peers))
	var group sync.WaitGroup
	for index, peer := range peers {
		group.Go(func() { failures[index] = peer.Stop(ctx) })
	}
	group.Wait()
	return errors.Join(failures...)
}

// KillAll calls Kill on every peer at once, and returns when all have exited.
func (l *Launcher) KillAll() {
	var group sync.WaitGroup
	for _, peer := range l.GetPeers() {
		group.Go(peer.Kill)
	}
	group.Wait()
}
