package admin

import (
	"context"
	"errors"
	"sync"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/network/fanout"
	"custody/internal/protocol"
)

// eventPollInterval is the pause after a poll that returned no event.
const eventPollInterval = 500 * time.Millisecond

// maxEventDelay is the time before the end of FollowEvents within which a group must have answered, or else has a gap.
const maxEventDelay = 4 * eventPollInterval

// Event is one committed epoch. If IsGap is set, it instead says that epochs of Group may have been missed.
type Event struct {
	CommittedAt time.Time         `json:"committed_at,omitzero"`
	Group       protocol.GroupID  `json:"group"`
	Object      protocol.ObjectID `json:"object_id,omitzero"`
	Epoch       uint64            `json:"epoch,omitzero"`
	Holder      protocol.PeerID   `json:"holder,omitzero"`
	IsGap       bool              `json:"gap,omitzero"`
}

// FollowEvents passes the epochs that the groups commit from now on to handle, until ctx ends or handle fails.
// No groups means all. The calls of handle do not overlap, and are in commit order within each group.
func (a *Admin) FollowEvents(ctx context.Context, groups []protocol.GroupID, handle func([]Event) error) error {
	for _, group := range groups {
		if err := a.checkGroupID(group); err != nil {
			return err
		}
	}
	if len(groups) == 0 {
		groups = a.GetArchive().ListGroupIDs()
	}
	var mutex sync.Mutex
	return concurrency.VisitItems(ctx, groups, len(groups), func(ctx context.Context, _ int, group protocol.GroupID) error {
		return a.followGroup(ctx, group, func(events []Event) error {
			mutex.Lock()
			defer mutex.Unlock()
			return handle(events)
		})
	})
}

func (a *Admin) followGroup(ctx context.Context, group protocol.GroupID, handle func([]Event) error) error {
	var after protocol.Position
	gap, answeredAt, hasMissedStart, isInOutage := []Event{{Group: group, IsGap: true}}, time.Time{}, false, false
	for {
		page, err := callGroup[*protocol.EventPage](ctx, a, group, &protocol.GetEvents{After: after})
		if isEnding := ctx.Err() != nil; err != nil && (isEnding || errors.Is(err, fanout.ErrNotReached) || protocol.GetCode(err) == protocol.CodeNoMajority) {
			// The group may never answer again, so the gap cannot wait for its next page.
			if !isInOutage && (!isEnding || time.Since(answeredAt) > maxEventDelay) {
				if err := handle(gap); err != nil {
					return err
				}
			}
			if hasMissedStart, isInOutage = after == 0, true; isEnding {
				return ctx.Err()
			}
			continue
		} else if err != nil {
			return err
		}
		var events []Event
		if answeredAt, isInOutage = time.Now(), false; page.HasGap || hasMissedStart {
			events = append(events, gap...)
		}
		for _, event := range page.Events {
			events = append(events, Event{
				CommittedAt: event.EpochRecord.CommittedAt.GetTime(), Group: group, Object: event.Object, Epoch: event.Epoch, Holder: event.EpochRecord.Holder,
			})
		}
		if after, hasMissedStart = page.Next, false; len(events) == 0 {
			err = concurrency.SleepFor(ctx, eventPollInterval)
		} else {
			err = handle(events)
		}
		if err != nil {
			return err
		}
	}
}
