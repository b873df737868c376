package client

import (
	"context"
	"slices"
	"sync"

	"custody/internal/base/concurrency"
	"custody/internal/network/fanout"
	"custody/internal/protocol"
)

// checkStripes clears the Damage of the records that enough shards can decode. The group's own count would not do: after a raid
// it includes holders whose loss nobody has noticed, and a caller may destroy its original once a document is called readable.
func (k *CopyChecker) checkStripes(records []*Record) {
	// The first round asks for no more shards than a decoding needs. The second asks for all, and finds those that have moved.
	for _, checksAllShards := range []bool{false, true} {
		records = slices.DeleteFunc(slices.Clone(records), func(record *Record) bool { return record.Damage == CodeOK || !record.isDecodable })
		checks := k.fetchStripeChecks(records, checksAllShards)
		var shards []*Record
		for _, check := range checks {
			shards = append(shards, check.shards...)
		}
		k.askHolders(shards)
		for _, check := range checks {
			intact := slices.DeleteFunc(check.shards, func(shard *Record) bool { return shard.Damage != CodeOK })
			if len(intact) >= check.neededCount && check.record.Damage != CodeOK {
				check.record.markDecodable()
			}
		}
	}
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
