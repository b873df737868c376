package recovery

import (
	"cmp"
	"fmt"

	"custody/internal/core/routing"
	"custody/internal/protocol"
)

const (
	// groupConcurrency bounds the groups that are given commands at once, and commandConcurrency the commands in progress at each.
	groupConcurrency   = 64
	commandConcurrency = 64
	// commandTimeoutFactor times the reply timeout allows a rebuilt group to recruit the voters without which it accepts no command.
	commandTimeoutFactor = 10
)

// visitItems starts visit for each item, at most limit at a time, and runs done when all have called their done.
func visitItems[Item any](items []Item, limit int, visit func(item Item, done func()), done func()) {
	activeCount, isStarting := 0, false
	var startVisits func()
	startVisits = func() {
		if isStarting {
			return
		}
		isStarting = true
		for len(items) > 0 && activeCount < limit {
			item := items[0]
			items, activeCount = items[1:], activeCount+1
			visit(item, func() {
				activeCount--
				startVisits()
			})
		}
		isStarting = false
		if activeCount == 0 {
			done()
		}
	}
	startVisits()
}

// callGroup sends a request to a rebuilt group, and passes the reply to proceed. A failure ends the group's run, and calls abandon instead.
func callGroup[Reply protocol.Message](r *Run, g *groupRun, request protocol.Message, abandon func(), proceed func(Reply)) {
	if g.Err != nil {
		abandon()
		return
	}
	handleReply := func(reply Reply, err error) {
		if err == nil {
			proceed(reply)
			return
		}
		if protocol.GetCode(err) == protocol.CodeNoMajority {
			err = fmt.Errorf("generation %d exists but needs %d voters, and repeating the command resumes it: %w", g.Generation, protocol.MinVoterCount, err)
		}
		g.Err = cmp.Or(g.Err, err)
		abandon()
	}
	if r.localWitness == nil {
		routing.Call(r.config.Router, g.Group, request, commandTimeoutFactor*r.config.ReplyTimeout, handleReply)
		return
	}
	r.localWitness.ExecuteAsLeader(g.Group, request, func(reply protocol.Message) {
		r.config.Reactor.RunAfter(0, func() { handleReply(protocol.CastReply[Reply](reply, nil)) })
	})
}

// visitPages calls visit for each page of a listing, and then runs done.
func (r *Run) visitPages(g *groupRun, query protocol.ListRecords, visit func(records []protocol.Record, done func()), done func()) {
	callGroup(r, g, new(query), done, func(page *protocol.RecordPage) {
		visit(page.Records, func() {
			if page.HasMore {
				query.Start = page.Next
				r.visitPages(g, query, visit, done)
			} else {
				done()
			}
		})
	})
}
