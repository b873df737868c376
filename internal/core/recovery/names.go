package recovery

import "custody/internal/protocol"

// describedGroupConcurrency times commandConcurrency bounds the headers that are being read.
const describedGroupConcurrency = 8

// describeRecords restores the names of adopted objects from their headers.
func (r *Run) describeRecords(done func()) {
	visitItems(r.selectGroups(func(g *groupRun) bool { return g.IsOpen && !g.isHealthy }), describedGroupConcurrency, func(g *groupRun, done func()) {
		if r.localWitness != nil { // A peer has no sealing key.
			callGroup(r, g, &protocol.GetGroupStatus{}, done, func(status *protocol.GroupStatus) {
				g.hasUnreadHeader = status.NamelessCount > 0
				done()
			})
			return
		}
		r.visitPages(g, protocol.ListRecords{}, func(records []protocol.Record, done func()) { r.describePage(g, records, done) }, done)
	}, done)
}

func (r *Run) describePage(g *groupRun, records []protocol.Record, done func()) {
	var readable []protocol.ObjectID
	for index := range records {
		g.countMovedCopy(&records[index])
		switch record := &records[index]; {
		case len(record.Name) > 0:
		case record.Damage == protocol.CodeUnrecovered || r.config.Table.Peers.IsRetired(record.GetHolder()):
			g.NamelessCount++
		default:
			readable = append(readable, record.Label.Object)
		}
	}
	visitItems(readable, commandConcurrency, func(object protocol.ObjectID, done func()) { r.describeObject(g, object, done) }, done)
}

func (r *Run) describeObject(g *groupRun, object protocol.ObjectID, done func()) {
	r.config.ReadHeader(object, func(command *protocol.Describe, err error) {
		switch protocol.GetCode(err) {
		case protocol.CodeOK:
			callGroup(r, g, command, done, func(*protocol.Done) { done() })
			return
		case protocol.CodeNotFound:
		case protocol.CodeCorrupt, protocol.CodeMissing:
			g.NamelessCount++
		default:
			g.NamelessCount++
			g.hasUnreadHeader = true
		}
		done()
	})
}
