package client

import (
	"context"
	"io"
	"slices"
	"sync"

	"custody/internal/base/concurrency"
	"custody/internal/network/fanout"
	"custody/internal/network/stream"
	"custody/internal/protocol"
)

// checkStripes clears the Damage of the records that enough shards can decode. The group's own count would not do: after a raid
// it includes holders whose loss nobody has noticed, and a caller may destroy its original once a document is called readable.
// A document whose copy is lost counts as unreachable for as long as absent holders could supply enough shards, or a former copy.
func (k *CopyChecker) checkStripes(checked []*Record) {
	records, mayAwaitShards := checked, k.client.mayAwaitShards()
	// The first round asks for no more shards than a decoding needs. The second asks for all, and finds those that have moved.
	for _, checksAllShards := range []bool{false, true} {
		records = slices.DeleteFunc(slices.Clone(records), func(record *Record) bool {
			return record.Damage == CodeOK || !record.isDecodable && (checksAllShards || !mayAwaitShards || !IsLoss(record.Damage))
		})
		checks := k.fetchStripeChecks(records, checksAllShards)
		var shards []*Record
		for _, check := range checks {
			shards = append(shards, check.shards...)
		}
		k.probeAliases(shards)
		k.askHolders(slices.DeleteFunc(shards, func(shard *Record) bool { return shard.ObjectID.IsMemberAlias() }))
		for _, check := range checks {
			intact := slices.DeleteFunc(check.shards, func(shard *Record) bool { return shard.Damage != CodeOK })
			if len(intact) >= check.neededCount && check.record.Damage != CodeOK {
				check.record.markDecodable()
			}
		}
	}
	for _, record := range checked {
		if IsLoss(record.Damage) && record.mayBecomeDecodable {
			record.Damage = CodeHolderUnreachable
		}
	}
}

func (c *Client) mayAwaitShards() bool { return c.UsesParity() && !c.IsWriteOnly() }

// isAwaitingShards reports whether enrolled peers may still have enough shards or a former copy of an object, whether or not the group knows that they are absent.
func (c *Client) isAwaitingShards(ctx context.Context, object target) bool {
	if !c.mayAwaitShards() {
		return false
	}
	answer, err := callGroup[*protocol.ObjectStripes](ctx, c, object.group, &protocol.GetStripes{Object: object.id}, c.options.Timeout)
	if err != nil { // Without an answer the document must not count as lost.
		return GetCode(err) != CodeNotFound
	}
	return answer.MayBecomeDecodable
}

// probeAliases reads one byte of the column of each shard outside the profile's scope, whose copy it cannot name.
func (k *CopyChecker) probeAliases(shards []*Record) {
	concurrency.VisitIndexes(context.WithoutCancel(k.ctx), len(shards), maxRefetchCount, func(index int) {
		if shard := shards[index]; shard.ObjectID.IsMemberAlias() && k.probeColumn(shard) != nil {
			shard.Damage = CodeHolderUnreachable
		}
	})
}

func (k *CopyChecker) probeColumn(shard *Record) error {
	if err := k.client.checkPresence(k.ctx, shard.Holder, ObjectID{}); err != nil {
		return err
	}
	connection, err := k.client.openStream(k.ctx, shard.Holder)
	if err != nil {
		return err
	}
	column := protocol.ColumnRef{Stripe: shard.ObjectID.GetStripe(), Object: shard.ObjectID}
	columns := stream.RequestColumns(connection, &protocol.ColumnRequest{Group: shard.Group, Columns: []protocol.ColumnRef{column}, Length: 1})
	defer columns.Close()
	_, body, err := columns.NextColumn()
	if err == nil {
		_, err = io.ReadFull(body, make([]byte, 1))
	}
	return err
}

// stripeCheck has the other shards of one stripe of a document. Of a shard's Record, only the fields that locate its copy are set.
type stripeCheck struct {
	record      *Record
	shards      []*Record
	neededCount int
}

func (k *CopyChecker) fetchStripeChecks(records []*Record, checksAllShards bool) (checks []stripeCheck) {
	var mutex sync.Mutex
	var failedGroups sync.Map // Each costs one timeout.
	concurrency.VisitIndexes(context.WithoutCancel(k.ctx), len(records), maxRefetchCount, func(index int) {
		record := records[index]
		if _, hasFailed := failedGroups.Load(record.Group); hasFailed {
			record.Damage, record.isDecodable = CodeHolderUnreachable, false
			return
		}
		query := &protocol.GetStripes{Object: record.ObjectID}
		answer, err := callGroupInTurn[*protocol.ObjectStripes](k.ctx, k.client, fanout.QueueGroups, record.Group, query, k.client.options.Timeout)
		k.recordLinkError(err)
		switch code := GetCode(err); code {
		case CodeOK:
			mutex.Lock()
			defer mutex.Unlock()
			record.mayBecomeDecodable = answer.MayBecomeDecodable
			for _, stripe := range answer.Stripes {
				checks = append(checks, newStripeCheck(record, stripe, checksAllShards))
			}
		case CodeNotFound:
			record.Damage = CodeOK
		default: // Without an answer the document must not count as lost.
			record.Damage, record.isDecodable = CodeHolderUnreachable, false
			if code != CodeUnrecovered {
				failedGroups.Store(record.Group, nil)
			}
		}
	})
	return checks
}

func newStripeCheck(record *Record, stripe protocol.StripeLayout, checksAllShards bool) stripeCheck {
	check := stripeCheck{record: record, neededCount: stripe.ColumnSlots.CountSlots()}
	for _, shard := range stripe.Shards {
		label := shard.Label
		if label.Object != record.ObjectID && !shard.IsUnavailable && (checksAllShards || len(check.shards) < check.neededCount) {
			check.shards = append(check.shards, &Record{
				Info: Info{ObjectID: label.Object, Version: label.Version}, Group: record.Group, Holder: shard.Holder, TransferID: label.Transfer,
			})
		}
	}
	return check
}
