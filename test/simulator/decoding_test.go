package simulator

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	clientcore "custody/internal/core/operation"
	"custody/internal/protocol"
)

// runDecodingScript runs script on protected objects that stay where they are. No derivation starts afterwards, so only decoding can supply a lost copy.
func runDecodingScript(t *testing.T, script func(c *cluster, holder *host)) {
	t.Helper()
	runScript(t, repairShape, func(c *cluster) {
		c.loadDispersedStripes()
		c.dropMessages(isDerivationOffer)
		script(c, c.getHolder(c.objects[0]))
	})
}

// loadDispersedStripes stores each object by itself, so that the members of a stripe have distinct holders without any rotation.
func (c *cluster) loadDispersedStripes() {
	c.setRotationPaused(true)
	c.RunFor(2 * time.Second) // The client must know the settings, or it would mix the classes.
	c.runOperations(len(c.objects), func(cl *client, index int, done func()) {
		cl.importObjects(c.objects[index:index+1], smallObjectSize, done)
	})
	c.waitForFullProtection(3)
	c.RunFor(5 * time.Second)
	c.waitForTrustedReplicas()
}

func isDerivationOffer(_, _ *host, message protocol.Message) bool {
	offer, isOffer := message.(*protocol.Offer)
	return isOffer && offer.Purpose == protocol.PurposeDerivation
}

// listSourceHolders returns the holders of the other shards of the first object, without its own holder. Those with the fewest shards come first.
func (c *cluster) listSourceHolders() (holders []*host, shardCounts map[*host]int) {
	shardCounts = map[*host]int{}
	for _, shard := range c.getStripeTable().ListLayouts(c.objects[0])[0].Shards {
		if h := c.hostsByID[shard.Holder]; h != c.getHolder(c.objects[0]) {
			if shardCounts[h]++; shardCounts[h] == 1 {
				holders = append(holders, h)
			}
		}
	}
	slices.SortStableFunc(holders, func(left, right *host) int { return shardCounts[left] - shardCounts[right] })
	return holders, shardCounts
}

// failSources applies fail to holders of the first object's other shards, for as long as remainingCount shards remain.
func (c *cluster) failSources(remainingCount int, fail func(*host)) {
	holders, shardCounts := c.listSourceHolders()
	totalCount := 0
	for _, h := range holders {
		totalCount += shardCounts[h]
	}
	for _, h := range slices.Backward(holders) {
		if totalCount-shardCounts[h] >= remainingCount {
			totalCount -= shardCounts[h]
			fail(h)
		}
	}
}

func (c *cluster) waitForListedAbsence(h *host) {
	c.waitForCondition(10*time.Minute, "the group has marked the holder as missing", func() bool { return c.isMarked(h) })
	c.RunFor(time.Second)
}

func (c *cluster) startFirstRead(cl *client) *readCall {
	call := &readCall{client: cl}
	cl.process.Run(func() {
		call.read = cl.operations.NewRead(clientcore.ReadOptions{Object: c.objects[0], Timeout: operationTimeout, Downloader: call})
	})
	return call
}

// beginOpen returns a function that waits for the result.
func (c *cluster) beginOpen(call *readCall, version protocol.Version) (waitForResult func() error) {
	var result error
	isDone := false
	call.process.Run(func() {
		call.read.Open(clientcore.Range{Length: 1, Version: version}, nil, func(_ *protocol.ReadHeader, err error) {
			call.decodeBody()
			result, isDone = err, true
		})
	})
	return func() error {
		c.assertTrue(c.RunUntil(2*operationTimeout, func() bool { return isDone }), "the read never ended")
		return result
	}
}

func TestReadDecodesWhenItsCopyIsUnavailable(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*cluster, *host){
		"crashed":    func(_ *cluster, holder *host) { holder.crashPeer(true) },
		"paused":     func(_ *cluster, holder *host) { holder.process.Pause() },
		"revoked":    func(c *cluster, holder *host) { c.revokeHosts(c.listWitnesses()[0], holder) },
		"corrupt":    func(c *cluster, holder *host) { holder.disk.corruptCopy(c.oracle.objects[c.objects[0]].getCopyKey()) },
		"empty disk": func(_ *cluster, holder *host) { holder.restartWithoutCopies() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runDecodingScript(t, func(c *cluster, holder *host) {
				expected := c.assertResult(c.readFirstObject(), resultOK).value
				c.assertTrue(c.counts["column request of a client"] == 0, "an ordinary read has requested columns")
				injectFault(c, holder)
				c.assertFirstObjectIs(expected)
				code, duration := c.measureRead(c.clients[0], false)
				c.assertTrue(code == protocol.CodeOK && duration < time.Second, "the second read had code %s after %s, expected success within 1 s", code, duration)
				code, _ = c.measureRead(c.startClient(protocol.RoleReader), false)
				c.assertTrue(code == protocol.CodeOK && c.counts["decoding"] == 1, "a new client's read had code %s, and %d reads have decoded", code, c.counts["decoding"])
			})
		})
	}
}

func TestDecodingNeedsOnlyAsManySourcesAsColumns(t *testing.T) {
	t.Parallel()
	runDecodingScript(t, func(c *cluster, holder *host) {
		holder.process.Pause()
		c.failSources(protocol.MaxColumnCount, func(h *host) { h.process.Pause() })
		c.assertResult(c.readFirstObject(), resultOK)
		c.failSources(protocol.MaxColumnCount/2, func(h *host) { h.process.Pause() })
		err := c.beginOpen(c.startFirstRead(c.clients[0]), 0)()
		isExplained := errors.Is(err, clientcore.ErrUndecodable) && strings.Contains(err.Error(), "need 8")
		c.assertTrue(protocol.GetCode(err) == protocol.CodeHolderUnreachable && isExplained, "the read ended with %v, expected an unreachable holder and too few shards", err)
	})
}

func TestDecodingWaitsNeitherForAListedHolderNorForAPausedSource(t *testing.T) {
	t.Parallel()
	runDecodingScript(t, func(c *cluster, holder *host) {
		c.Conditions.MaxLatency = 20 * time.Millisecond
		holder.process.Pause()
		c.waitForListedAbsence(holder)
		sources, _ := c.listSourceHolders()
		sources[0].process.Pause()
		for range 8 {
			reader := c.startClient(protocol.RoleReader)
			c.RunFor(200 * time.Millisecond)
			code, duration := c.measureRead(reader, false)
			c.assertTrue(code == protocol.CodeOK && duration < time.Second, "a new client's read had code %s after %s, expected success within 1 s", code, duration)
		}
	})
}

func TestDecodingFollowsSourcesThatMove(t *testing.T) {
	t.Parallel()
	runDecodingScript(t, func(c *cluster, holder *host) {
		holder.crashPeer(true)
		call := c.startFirstRead(c.clients[0])
		deliverAnswer := c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			response, isResponse := message.(*protocol.GroupResponse)
			if !isResponse {
				return false
			}
			_, isAnswer := response.Body.Message.(*protocol.ObjectStripes)
			return isAnswer
		})
		sources, _ := c.listSourceHolders()
		waitForResult := c.beginOpen(call, 0)
		c.RunFor(3 * time.Second)
		for _, h := range sources[:len(sources)*2/3] {
			h.setState(protocol.PeerDanger)
		}
		c.waitForCondition(10*time.Second, "the sources have moved", func() bool {
			return !slices.ContainsFunc(sources[:len(sources)*2/3], func(h *host) bool { return len(h.disk.copies) > 0 })
		})
		deliverAnswer() // Any later answer stays withheld.
		c.assertNoError(waitForResult())
	})
}

// A hint names the stripe of the old version, and its sources are open before the group confirms the new one.
func TestDecodingUsesOnlyTheStripeThatTheGroupConfirms(t *testing.T) {
	t.Parallel()
	runDecodingScript(t, func(c *cluster, holder *host) {
		holder.crashPeer(true)
		c.waitForListedAbsence(holder)
		deliverRequests := c.holdMessages(isGroupRequest[*protocol.GetStripes])
		call := c.startFirstRead(c.startClient(protocol.RoleReader))
		waitForResult := c.beginOpen(call, 0)
		c.RunFor(time.Second)
		c.assertTrue(c.counts["column request of a client"] >= protocol.MaxColumnCount, "the reader has not used the hint")
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		c.waitForCondition(10*time.Second, "the new version is protected", func() bool {
			return c.awaitProtection(c.objects[0]).States[0] == protocol.ProtectionComplete
		})
		deliverRequests()
		c.assertNoError(waitForResult())
		c.assertTrue(getValue(call.body.Digest) == stored.value, "the read decoded value %d, expected %d", getValue(call.body.Digest), stored.value)
	})
}

func TestDecodingContinuesOnlyTheVersionThatItBegan(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.loadDispersedStripes()
		call := c.startFirstRead(c.clients[0])
		c.assertNoError(c.beginOpen(call, 0)())
		first := call.body
		c.getHolder(c.objects[0]).crashPeer(true)
		c.assertNoError(c.beginOpen(call, first.Version)())
		c.assertTrue(c.counts["decoding"] == 1 && call.body.Digest == first.Digest, "the second range is of %+v, expected a decoding of %+v", call.body, first)

		c.assertResult(c.storeFirstObject(), resultOK)
		c.waitForCondition(time.Minute, "the new version is protected", func() bool {
			return c.awaitProtection(c.objects[0]).States[0] == protocol.ProtectionComplete
		})
		c.getHolder(c.objects[0]).process.Pause()
		call.process.Run(func() { call.read.RenewDeadline(operationTimeout) })
		err := c.beginOpen(call, first.Version)()
		c.assertTrue(errors.Is(err, clientcore.ErrVersionReplaced), "the range of the replaced version ended with %v, expected ErrVersionReplaced", err)
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.assertResult(c.readFirstObject(), resultNotFound)
	})
}

func TestOnlyAReaderGetsHintsAndTheyHaveNoKey(t *testing.T) {
	t.Parallel()
	runDecodingScript(t, func(c *cluster, holder *host) {
		holder.crashPeer(true)
		c.waitForListedAbsence(holder)
		query := &protocol.Locate{Object: c.objects[0]}
		location, err := requestGroup[*protocol.Location](c, c.clients[0], query)
		c.assertTrue(err == nil && len(location.StripeHints) == 1, "a client got %+v and error %v, expected one hint", location, err)
		for _, shard := range location.StripeHints[0].Shards {
			c.assertTrue(shard.Key == protocol.MemberKey{}, "the hint has the key of %s", shard.Label.Object)
		}
		peer := c.drawHolders(1)[0]
		location, err = requestGroup[*protocol.Location](c, &client{cluster: c, process: peer.process, router: peer.node.Router}, query)
		c.assertTrue(err == nil && location.IsStriped && len(location.StripeHints) == 0, "a peer got %+v and error %v, expected no hint", location, err)
	})
}

func TestRejectedBytesMakeAReadOmitEachSourceAndThenGiveUp(t *testing.T) {
	t.Parallel()
	runDecodingScript(t, func(c *cluster, holder *host) {
		c.failSources(protocol.MaxColumnCount+1, func(h *host) { h.crashPeer(true) })
		call, wrongBytes := c.startFirstRead(c.clients[0]), protocol.NewError(protocol.CodeCorrupt, "wrong bytes")
		c.assertNoError(c.beginOpen(call, 0)())
		useCounts, decodingCount := map[protocol.ObjectID]int{}, 0
		for version := call.body.Version; ; decodingCount++ {
			call.process.Run(func() {
				c.assertTrue(call.read.RejectBytes(wrongBytes) && decodingCount <= 20, "the read tries no other peers, or has tried %d times", decodingCount)
				call.read.RenewDeadline(operationTimeout)
			})
			if err := c.beginOpen(call, version)(); err != nil {
				c.assertTrue(errors.Is(err, wrongBytes) && errors.Is(err, clientcore.ErrUndecodable), "the read ended with %v", err)
				break
			}
			for _, source := range call.read.GetDecoding().Sources {
				useCounts[source.Shard]++
			}
		}
		for shard, count := range useCounts {
			c.assertTrue(count < decodingCount, "shard %s was a source of each of %d decodings", shard, decodingCount)
		}
		c.assertTrue(decodingCount > protocol.MaxColumnCount && holder.isRunning(), "the read gave up after %d decodings", decodingCount)
	})
}

// overloadedDownloader reaches a holder that refuses every read.
type overloadedDownloader struct{ *readCall }

func (d overloadedDownloader) RequestCopy(_ protocol.PeerID, _ *protocol.ReadRequest, done func(*protocol.ReadHeader, error)) clientcore.Exchange {
	started := &download{call: d.readCall, done: done}
	d.process.Post(time.Millisecond, func() {
		started.deliverReply(readReply{err: protocol.NewError(protocol.CodeOverloaded, "the queue is full")})
	})
	return started
}

func TestOverloadedHolderCausesNoDecoding(t *testing.T) {
	t.Parallel()
	runDecodingScript(t, func(c *cluster, _ *host) {
		call := &readCall{client: c.clients[0]}
		call.read = call.operations.NewRead(clientcore.ReadOptions{Object: c.objects[0], Timeout: operationTimeout, Downloader: overloadedDownloader{call}})
		code, requestCount := protocol.GetCode(c.beginOpen(call, 0)()), c.counts["column request of a client"]
		c.assertTrue(code == protocol.CodeOverloaded && requestCount == 0, "the read had code %s after %d requests for columns, expected an overload and none", code, requestCount)
	})
}

func TestFewReadsOfALateHolderDecodeAtATime(t *testing.T) {
	t.Parallel()
	runDecodingScript(t, func(c *cluster, holder *host) {
		// The holder answers pings, but confirms no read. No source confirms a column at first, so the decodings stay open.
		isConfirmation := func(from, to *host, message protocol.Message) bool {
			return from == holder && (isGroupRequest[*protocol.ReadReplica](from, to, message) || isGroupRequest[*protocol.ConfirmRead](from, to, message))
		}
		deliverConfirmations := c.holdMessages(isGroupRequest[*protocol.ConfirmColumns])
		c.dropMessages(isConfirmation)
		var waits []func() error
		for range 6 {
			waits = append(waits, c.beginOpen(c.startFirstRead(c.clients[0]), 0))
		}
		c.RunFor(4 * time.Second)
		c.assertTrue(c.counts["column request of a client"] == 0, "a holder that was late by 4 s has caused a decoding")
		c.RunFor(3 * time.Second)
		requestCount := c.counts["column request of a client"]
		c.assertTrue(requestCount == 2*protocol.MaxColumnCount, "there are %d requests for columns, expected those of 2 decodings", requestCount)
		c.passMessages()
		c.dropMessages(isConfirmation)
		deliverConfirmations()
		for _, waitForResult := range waits {
			c.assertNoError(waitForResult())
		}
	})
}

func TestReadOfAnUnstripedDocumentAsksForNoStripe(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			c.assertTrue(!isGroupRequest[*protocol.GetStripes](from, to, message), "a client has sent GetStripes, which a released witness does not know")
			return false
		})
		c.getHolder(c.objects[0]).crashPeer(true)
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

func TestPostponedWritesAreRefusedWithTheirCauseAndNeverApplyLater(t *testing.T) {
	t.Parallel()
	runDecodingScript(t, func(c *cluster, holder *host) {
		expected := c.assertResult(c.readFirstObject(), resultOK).value
		ownShards := slices.DeleteFunc(c.getStripeTable().ListLayouts(c.objects[0])[0].Shards, func(shard protocol.ShardLocation) bool { return shard.Holder != holder.record.ID })
		c.failSources(protocol.MaxColumnCount+1-len(ownShards), func(h *host) { h.crashPeer(true) })
		for _, h := range c.listHosts(func(h *host) bool { return !h.isRunning() }) {
			c.waitForListedAbsence(h)
		}
		var repeatDeletes []func()
		intercept := c.Intercept
		c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			if c.hostsByID[from] == nil && isGroupRequest[*protocol.Delete](nil, nil, envelope.Body.Message) {
				repeatDeletes = append(repeatDeletes, deliver)
			}
			return intercept(from, to, envelope, deliver)
		}
		var refusal error
		c.runOperations(1, func(cl *client, _ int, done func()) {
			op, _ := cl.beginWrite(kindDelete, c.objects[0], false)
			cl.operations.StartDeletion(&clientcore.Deletion{Object: c.objects[0]}, operationTimeout, func(err error) {
				refusal = err
				cl.endOperation(op, err)
				done()
			})
		})
		c.assertTrue(protocol.GetCode(refusal) == protocol.CodeOverloaded && strings.Contains(refusal.Error(), "parity"), "the delete ended with %v, expected a refusal that names parity", refusal)
		startedAt := c.GetNow()
		c.assertResult(c.storeFirstObject(), resultRefused)
		c.assertTrue(c.GetNow()-startedAt > operationTimeout/2, "the overwrite was refused after %s, expected retries", c.GetNow()-startedAt)

		c.passMessages()
		c.assertResult(c.deleteOtherMember(), resultOK)
		c.RunFor(time.Minute)
		repeatDeletes[0]()
		c.RunFor(5 * time.Second)
		c.assertFirstObjectIs(expected)
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

// deleteOtherMember deletes another available member of the first object's stripe.
func (c *cluster) deleteOtherMember() (op *operation) {
	shards := c.getStripeTable().ListLayouts(c.objects[0])[0].Shards
	index := slices.IndexFunc(shards, func(shard protocol.ShardLocation) bool {
		return !shard.IsUnavailable && !shard.Label.Object.IsParity() && shard.Label.Object != c.objects[0]
	})
	c.runOperations(1, func(cl *client, _ int, done func()) { op = cl.deleteObject(shards[index].Label.Object, false, done) })
	return op
}
