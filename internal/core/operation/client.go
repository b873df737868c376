// Package operation holds a client's read, store and delete as deterministic state machines.
// The package custody/client and the simulator both run them, and supply only the data connections.
//
// Each operation has one deadline, from which every call that it makes takes its timeout, and one backoff.
// Methods must run inside the driver of the Reactor, and a callback may run before its method returns.
package operation

import (
	"encoding/binary"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// Config holds the dependencies of a Client.
type Config struct {
	Reactor     *reactor.Reactor
	Table       *directory.Table // Supplies the group count and the epoch.
	Router      *routing.Router
	Uploader    Uploader
	Role        protocol.Role
	Collections protocol.Scope // Those of the certificate.
	// WriteTimeout is the time without progress after which a store ends.
	WriteTimeout time.Duration
	// HolderCacheSize is the number of cached holders, which occupy 24 bytes each. It must be positive.
	HolderCacheSize int
}

// Client is the state that the operations of one process share.
type Client struct {
	reactor      *reactor.Reactor
	table        *directory.Table
	router       *routing.Router
	uploader     Uploader
	self         protocol.Caller
	writeTimeout time.Duration

	holders   holderCache
	readSlots readLimiter
	// writeQueues has, for each key that is preparing a store, the writes that wait. Each has a blocked caller, which bounds the queue.
	writeQueues map[BatchKey][]*Write
	pings       map[pingKey][]func(error)

	absences       map[protocol.PeerID]absence
	presenceChecks map[protocol.PeerID]*presenceCheck
	healingUntil   reactor.Instant // The end of the healPeriod.

	lateDecodingCount int                                  // Of the reads that are decoding although their holder answers pings.
	nextReportAt      map[protocol.GroupID]reactor.Instant // See reportFailedHolders.
}

// NewClient returns a Client without running operations.
func NewClient(config Config) *Client {
	return &Client{
		reactor: config.Reactor, table: config.Table, router: config.Router,
		uploader: config.Uploader, writeTimeout: config.WriteTimeout,
		self:        protocol.Caller{ID: config.Reactor.Self, Role: config.Role, Collections: config.Collections},
		holders:     holderCache{reactor: config.Reactor, entries: make([]holderEntry, config.HolderCacheSize)},
		readSlots:   readLimiter{reactor: config.Reactor, queues: map[readDestination]*readQueue{}},
		writeQueues: map[BatchKey][]*Write{},
		pings:       map[pingKey][]func(error){},

		absences: map[protocol.PeerID]absence{}, presenceChecks: map[protocol.PeerID]*presenceCheck{},
		nextReportAt: map[protocol.GroupID]reactor.Instant{},
	}
}

func (c *Client) getGroup(object protocol.ObjectID) protocol.GroupID {
	return object.GetGroup(c.table.GetArchive().GroupCount)
}

func (c *Client) usesParity() bool { return c.table.Orders.GetSettings().UsesParity() }

func (c *Client) drawRequestID() (id protocol.RequestID) {
	binary.BigEndian.PutUint64(id[:], c.reactor.Random.Uint64())
	binary.BigEndian.PutUint64(id[8:], c.reactor.Random.Uint64())
	return id
}
