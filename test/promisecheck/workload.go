package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"custody/client"
	"custody/internal/base/concurrency"
)

const (
	// plaintextMarker is part of every name, and of all contents that are long enough.
	plaintextMarker = "plaintext-marker"
	hotPrefix       = "check/" + plaintextMarker + "/hot/"
	coldPrefix      = "check/" + plaintextMarker + "/cold/"
	staticPrefix    = "check/" + plaintextMarker + "/static/"
	bulkPrefix      = "check/" + plaintextMarker + "/bulk/"

	// bulkNameCount gives one group a snapshot of several parts. Its documents are small, so that their rotation is cheap.
	bulkNameCount = 8000
	maxBulkSize   = 100

	hotNameCount       = 6
	coldNamesPerPeer   = 10
	staticNamesPerPeer = 20
	maxDocumentSize    = 3 << 20
	// meanRequestPause limits each client, so that the peers and not the clients use the machine.
	meanRequestPause = 15 * time.Millisecond
	probePause       = 100 * time.Millisecond
	listingPause     = 500 * time.Millisecond
)

// nameSpace has the names of the workload. Static names are written once, so the loss of any copy stays visible.
// Bulk names all belong to the group of the first hot name.
type nameSpace struct{ hot, cold, static, bulk, all []string }

func newNameSpace(peerCount int, getGroup func(name string) client.GroupID) (names nameSpace) {
	generateNames := func(prefix string, count int) []string {
		generated := make([]string, count)
		for index := range generated {
			generated[index] = fmt.Sprintf("%s%d", prefix, index)
		}
		names.all = append(names.all, generated...)
		return generated
	}
	names.hot = generateNames(hotPrefix, hotNameCount)
	names.cold = generateNames(coldPrefix, coldNamesPerPeer*peerCount)
	names.static = generateNames(staticPrefix, staticNamesPerPeer*peerCount)
	for index, group := 0, getGroup(names.hot[0]); len(names.bulk) < bulkNameCount; index++ {
		if name := fmt.Sprint(bulkPrefix, index); getGroup(name) == group {
			names.bulk, names.all = append(names.bulk, name), append(names.all, name)
		}
	}
	return names
}

func pickElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func generateContents(random *rand.Rand, name string) []byte {
	var size int
	switch draw := random.IntN(1000); {
	case strings.HasPrefix(name, bulkPrefix):
		size = random.IntN(maxBulkSize)
	case draw < 20:
		size = 0
	case draw < 25:
		size = random.IntN(maxDocumentSize)
	case draw < 35: // Around a multiple of 64 KiB, where chunked encryption has its boundary cases.
		size = (1+random.IntN(3))<<16 - 1 + random.IntN(3)
	case draw < 80:
		size = random.IntN(200 << 10)
	default:
		size = 1 + random.IntN(8<<10)
	}
	contents := make([]byte, 0, size+8+len(plaintextMarker))
	for len(contents) < size {
		contents = append(binary.LittleEndian.AppendUint64(contents, random.Uint64()), plaintextMarker...)
	}
	return contents[:size]
}

// worker is one sequential client.
type worker struct {
	*experiment
	random     *rand.Rand
	connection *client.Client
	drive      driver
	cache      map[string]cachedDocument

	usesBulkNames bool
}

// performOperation records a call with its answer.
func (w *worker) performOperation(ctx context.Context, call operation) operation {
	var body []byte
	if call.Kind == kindPut {
		body = generateContents(w.random, call.Name)
		call.Digest = computeDigest(body)
	}
	call.Object, call.Group, call.Start = w.connection.GetObjectID(call.Name), w.connection.GetGroup(call.Name), w.history.getNow()
	w.drive(ctx, &call, body)
	call.End = w.history.getNow()
	appendTo(w.history, &w.history.Operations, splitStores(call)...)
	if call.Outcome == outcomeOK || call.Outcome == outcomeNotFound {
		w.cache[call.Name] = cachedDocument{call.Version, call.Digest}
	}
	if call.Custody != nil && strings.HasPrefix(call.Name, hotPrefix) {
		w.hotHolder.Store(w.archive.FindPeer(call.Custody.Holder))
	}
	return call
}

// storeDocuments repeats a put of each name until it succeeds or its precondition fails. As in an import, the documents share their stripes.
func storeDocuments(ctx context.Context, workers []*worker, names []string, ifVersion *client.Version) error {
	return visitNames(workers, names, func(w *worker, name string) error {
		for ctx.Err() == nil {
			call := w.performOperation(ctx, operation{Kind: kindPut, Name: name, IfVersion: ifVersion, skipsProtection: true})
			if call.Outcome == outcomeOK || call.Outcome == outcomePreconditionFailed {
				return nil
			}
		}
		return fmt.Errorf("store %s: %w", name, ctx.Err())
	})
}

func (w *worker) pickName() string {
	switch draw := w.random.IntN(10); {
	case w.usesBulkNames:
		return pickElement(w.random, w.names.bulk)
	case draw < 4:
		return w.names.hot[min(w.random.IntN(hotNameCount), w.random.IntN(hotNameCount))]
	case draw < 8:
		return pickElement(w.random, w.names.cold)
	}
	return pickElement(w.random, w.names.static)
}

func (w *worker) performRandomOperation(ctx context.Context) {
	call := operation{Kind: pickElement(w.random, []operationKind{kindGet, kindGet, kindGet, kindStat}), Name: w.pickName()}
	if !strings.HasPrefix(call.Name, staticPrefix) && w.random.IntN(2) == 0 {
		call.Kind = pickElement(w.random, []operationKind{kindPut, kindPut, kindPut, kindPut, kindDelete})
		if version := w.cache[call.Name].Version; w.random.IntN(3) == 0 && (call.Kind == kindPut || version != 0) {
			call.IfVersion = &version
		}
	}
	perform := w.performOperation
	if call.Kind == kindGet {
		w.drawGetOptions(&call)
	} else if call.isWrite() && w.random.IntN(4) == 0 {
		perform = w.performConcurrentGets
	}
	switch call = perform(ctx, call); {
	case call.Kind == kindStat && call.Outcome == outcomeOK && !strings.HasPrefix(call.Name, staticPrefix):
		w.performOperation(ctx, operation{Kind: kindPut, Name: call.Name, IfVersion: new(call.Version)})
	case call.isWrite() && call.Outcome == outcomeRefused:
		// An effect of the refused write would be invisible after the next one.
		w.performOperation(ctx, operation{Kind: kindStat, Name: call.Name})
	}
	sleepFor(ctx, time.Duration(w.random.Int64N(int64(2*meanRequestPause))))
}

// performListing records a listing as one read of each name that it has and, if it is complete, of each that it lacks.
func (w *worker) performListing(ctx context.Context) {
	prefix := pickElement(w.random, []string{hotPrefix, coldPrefix + fmt.Sprint(1+w.random.IntN(9)), staticPrefix + fmt.Sprint(10+w.random.IntN(90))})
	var reads []operation
	listed, start := map[string]bool{}, w.history.getNow()
	var failure error
	for found, err := range w.connection.List(ctx, client.ListOptions{Prefix: prefix, ContinueOnError: true, RecordsOnly: true}) {
		if failure = errors.Join(failure, err); err != nil {
			continue
		}
		read := operation{Name: found.Name, Outcome: outcomeOK}
		if read.setCustody(convertRecord(found)); listed[found.Name] || !strings.HasPrefix(found.Name, prefix) {
			read.Outcome, read.Error = outcomeUnclassified, "listed twice, or outside the prefix "+prefix
		} else if found.Damage == client.CodeUnrecovered {
			read.Code = found.Damage.String()
		}
		listed[found.Name], reads = true, append(reads, read)
	}
	for _, name := range w.names.all {
		if failure == nil && strings.HasPrefix(name, prefix) && !listed[name] {
			reads = append(reads, operation{Name: name, Outcome: outcomeNotFound})
		}
	}
	if failure != nil {
		// A recovering group marks the records that it cannot confirm, and fails the listing.
		for index, read := range reads {
			if read.Code != "" {
				reads[index] = operation{Name: read.Name, Outcome: outcomeRefused, Code: read.Code}
			}
		}
		reads = append(reads, operation{Name: prefix, Outcome: classifyError(failure), Error: failure.Error()})
	}
	for index, end := 0, w.history.getNow(); index < len(reads); index++ {
		reads[index].Kind, reads[index].Group, reads[index].interval = kindList, w.connection.GetGroup(reads[index].Name), interval{start, end}
	}
	appendTo(w.history, &w.history.Operations, reads...)
	sleepFor(ctx, listingPause)
}

// performProbe inspects the holder's disk and reads from the previous holder, while the current copy provably stays the same.
func (w *worker) performProbe(ctx context.Context) {
	defer sleepFor(ctx, probePause)
	name := pickElement(w.random, pickElement(w.random, [][]string{w.names.cold, w.names.static}))
	earlier := w.performOperation(ctx, operation{Kind: kindStat, Name: name})
	if earlier.Custody == nil {
		return
	}
	result := probe{FormerHolder: earlier.Custody.Holder}
	if strings.HasPrefix(name, coldPrefix) {
		// The overwrite leaves an obsolete copy on a holder that is cut off from its witnesses.
		w.performOperation(ctx, operation{Kind: kindPut, Name: name})
	} else if holdDurations, err := w.connection.History(ctx, name); err == nil && len(holdDurations) > 1 {
		result.FormerHolder = holdDurations[len(holdDurations)-2].Holder
	}
	before := w.performOperation(ctx, operation{Kind: kindStat, Name: name})
	if before.Custody == nil {
		return
	}
	result.Current = before.Custody.getCopy()
	if result.FormerHolder != result.Current.Peer {
		result.WasServed = w.performOperation(ctx, operation{Kind: kindGet, Name: name, ViaPeer: result.FormerHolder}).Outcome == outcomeOK
	}
	copies, err := w.inspectDisk(ctx, w.archive.FindPeer(result.Current.Peer))
	after := w.performOperation(ctx, operation{Kind: kindStat, Name: name})
	if err == nil && after.Custody != nil && after.Custody.getCopy() == result.Current {
		result.interval, result.IsOnDisk = interval{before.Start, after.End}, collectSet(copies)[result.Current]
		appendTo(w.history, &w.history.Probes, result)
	}
}

// sleepFor returns early if ctx ends, which its callers notice at their next step.
func sleepFor(ctx context.Context, duration time.Duration) { _ = concurrency.SleepFor(ctx, duration) }
