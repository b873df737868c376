package recovery

import "custody/internal/protocol"

// describedGroupConcurrency times commandConcurrency bounds the headers that are being read.
const describedGroupConcurrency = 8

// describeRecords restores the names of adopted objects from their headers.
func (r *Run) describeRecords(done func()) {
	visitItems(r.selectGroups(func(g *groupRun) bool { return g.IsOpen }), describedGroupConcurrency, func(g *groupRun, done func()) {
		r.describePages(g, protocol.ObjectID{}, done)
	}, done)
}

func (r *Run) describePages(g *groupRun, start protocol.ObjectID, done func()) {
	callGroup(r, g, &protocol.ListRecords{Start: start}, done, func(page *protocol.RecordPage) {
		var readable []protocol.ObjectID
		for index := range page.Records {
			switch record := &page.Records[index]; {
			case len(record.Name) > 0:
			case record.Damage == protocol.CodeUnrecovered || r.config.Table.IsRetired(record.GetHolder()):
				g.NamelessCount++
			default:
				readable = append(readable, record.Label.Object)
			}
		}
		visitItems(readable, commandConcurrency, func(object protocol.ObjectID, done func()) { r.describeObject(g, object, done) }, func() {
			if page.HasMore {
				r.describePages(g, page.Next, done)
			} else {
				done()
			}
		})
	})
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
