// Package usage counts the messages, handshakes, fsyncs and dropped log lines of this process, by cause.
package usage

import (
	"maps"
	"sync"
)

// Resource names what a counter counts. It is part of a metric's name.
type Resource string

// The resources.
const (
	SentMessages     Resource = "sent_messages"      // By the kind of message.
	SentMessageBytes Resource = "sent_message_bytes" // By the kind of message, without TLS framing and the bodies of objects.
	Handshakes       Resource = "handshakes"         // Of dialled connections, by their first message or their channel.
	FailedDials      Resource = "failed_dials"       // By the same causes as Handshakes.
	Fsyncs           Resource = "fsyncs"             // By file name.
	DroppedLines     Resource = "dropped_lines"      // Of output and logs, by stream.
)

// Resources lists every Resource.
var Resources = []Resource{SentMessages, SentMessageBytes, Handshakes, FailedDials, Fsyncs, DroppedLines}

// maxCauseCount bounds the counters of one resource in a process that writes many files. Further causes count as "other".
const maxCauseCount = 256

// Counts maps a resource and a cause to a count.
type Counts map[Resource]map[string]uint64

// AddCount adds delta to one counter.
func (c *Counts) AddCount(resource Resource, cause string, delta uint64) {
	if delta == 0 {
		return
	}
	if *c == nil {
		*c = Counts{}
	}
	if (*c)[resource] == nil {
		(*c)[resource] = map[string]uint64{}
	}
	(*c)[resource][cause] += delta
}

var (
	processMutex  sync.Mutex
	processCounts Counts
)

// AddCount adds delta to a counter of this process.
func AddCount(resource Resource, cause string, delta int) {
	processMutex.Lock()
	defer processMutex.Unlock()
	if causes := processCounts[resource]; len(causes) >= maxCauseCount && causes[cause] == 0 {
		cause = "other"
	}
	processCounts.AddCount(resource, cause, uint64(delta))
}

// GetCounts returns a copy of this process's counters of one resource.
func GetCounts(resource Resource) map[string]uint64 {
	processMutex.Lock()
	defer processMutex.Unlock()
	return maps.Clone(processCounts[resource])
}
