package multiraft

import (
	"maps"
	"slices"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// monitorStore is the peer's role as a monitor: it keeps the last committed position that each group's leader has sent.
//
// The records share the witness log, so one fsync serves all groups and replicas. A missing record is always safe,
// because a peer without one does not count as a monitor. An outdated record is not, so none before a gap in the log is restored.
type monitorStore struct {
	self    protocol.PeerID
	table   *directory.Table
	writer  *logWriter
	records map[protocol.GroupID]protocol.MonitorRecord
	// isOnDisk means that the witness log has a record, or that one is queued.
	isOnDisk bool
}

func newMonitorStore(r *reactor.Reactor, table *directory.Table, writer *logWriter, restored []protocol.MonitorRecord) *monitorStore {
	s := &monitorStore{self: r.Self, table: table, writer: writer, records: map[protocol.GroupID]protocol.MonitorRecord{}, isOnDisk: len(restored) > 0}
	for _, record := range restored {
		s.records[record.Group] = record
	}
	reactor.Handle(r, s.handleSave)
	table.Observe(func(directory.Change) { s.eraseIfWithdrawn() })
	s.eraseIfWithdrawn()
	return s
}

// isWithdrawn reports whether the peer must end with an empty witness log.
func (s *monitorStore) isWithdrawn() bool {
	return s.table.Peers.IsEvacuating(s.self) || s.table.Orders.IsRevoked(s.self)
}

// eraseIfWithdrawn leaves the records in memory, where they stay valid because the peer saves no further one.
// A group may need them to resume, and so to let this peer evacuate.
func (s *monitorStore) eraseIfWithdrawn() {
	if s.isOnDisk && s.isWithdrawn() {
		s.writer.scheduleCheckpoint(true)
	}
}

// isStored excludes the record of a group that has never named monitors. An older release could not remove it from its log.
func isStored(record protocol.MonitorRecord) bool { return record.Monitors.Position != 0 }

// selectCheckpointRecords returns the records that outlast a checkpoint. After a failed write that is none, so that a full disk can lose its log.
func (s *monitorStore) selectCheckpointRecords() (selected []protocol.MonitorRecord) {
	for _, group := range slices.Sorted(maps.Keys(s.records)) {
		if isStored(s.records[group]) && !s.isWithdrawn() && !s.writer.hasFailed {
			selected = append(selected, s.records[group])
		}
	}
	s.isOnDisk = len(selected) > 0
	return selected
}

// handleSave replaces only a record that the caller has seen, so a leader that has lost entries cannot erase the evidence.
func (s *monitorStore) handleSave(request reactor.Request, message *protocol.SaveMonitorRecord) {
	record := message.Record
	s.table.Routes.MergeGroupConfig(message.Route)
	saved, isSaved := s.records[record.Group]
	switch {
	case !s.table.Routes.GetGroupConfig(record.Group).HasPeer(request.Caller.ID) || len(record.Monitors.Peers) > protocol.MonitorCount:
		request.Reply(protocol.NewError(protocol.CodeIneligible, "peer %s is not a known witness of group %d, or names more than %d monitors",
			request.Caller.ID, record.Group, protocol.MonitorCount))
	case s.isWithdrawn() || s.writer.isStalled():
		request.Reply(protocol.NewError(protocol.CodeIneligible, "peer %s is not taking monitor records", s.self))
	case isSaved && saved.Commit != message.Replaced:
		request.Reply(&saved)
	case !isStored(record):
		s.records[record.Group] = record
		request.Reply(&protocol.Done{})
	default:
		s.records[record.Group], s.isOnDisk = record, true
		s.writer.enqueueMonitorRecord(record, func() { request.Reply(&protocol.Done{}) })
	}
}
