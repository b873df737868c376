package witness

import (
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// shardProber pings the holders of shards for the depositor of a collection, which may not learn who they are.
// The ledger's marks would not do: after a raid they lack the holders whose loss nobody has noticed.
type shardProber struct {
	reactor *reactor.Reactor
	waiters map[protocol.PeerID][]func(hasAnswered bool) // One ping of a holder is in flight, whatever the number of requests.
}

func newShardProber(r *reactor.Reactor) shardProber {
	return shardProber{reactor: r, waiters: map[protocol.PeerID][]func(bool){}}
}

// addProbe returns a replyFunc that leaves IsDecodable in an ObjectStripes only if enough holders of one stripe answer.
func (p shardProber) addProbe(reply replyFunc) replyFunc {
	return func(message protocol.Message) {
		answer, hasStripes := message.(*protocol.ObjectStripes)
		if !hasStripes || !answer.Record.IsDecodable {
			reply(message)
			return
		}
		pendingCount, hasReplied := 1, false
		finishPing := func(isDecodable bool) {
			if pendingCount--; !hasReplied && (isDecodable || pendingCount == 0) {
				answer.Record.IsDecodable, hasReplied = isDecodable, true
				reply(answer)
			}
		}
		for _, stripe := range answer.Stripes {
			neededCount := stripe.ColumnSlots.CountSlots()
			for _, shard := range stripe.Shards {
				if shard.Label.Object == answer.Record.Label.Object || shard.IsUnavailable {
					continue
				}
				pendingCount++
				p.pingHolder(shard.Holder, func(hasAnswered bool) {
					if hasAnswered {
						neededCount--
					}
					finishPing(neededCount <= 0)
				})
			}
		}
		finishPing(false)
	}
}

func (p shardProber) pingHolder(holder protocol.PeerID, done func(hasAnswered bool)) {
	if p.waiters[holder] = append(p.waiters[holder], done); len(p.waiters[holder]) > 1 {
		return
	}
	reactor.Call(p.reactor, holder, &protocol.Ping{}, p.reactor.ScalePeerTimeout(holder, holderPingTimeout), func(_ protocol.Message, err error) {
		waiters := p.waiters[holder]
		delete(p.waiters, holder)
		for _, waiter := range waiters {
			waiter(err == nil)
		}
	})
}
