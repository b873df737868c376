package access

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

// excessiveLength exceeds the limit of every list and string in a request.
const excessiveLength = protocol.MaxCopyRefCount + 1

// fillValue gives each slice one element, and sets each object ID, so that a request passes its first checks.
func fillValue(value reflect.Value, object protocol.ObjectID) {
	switch {
	case value.Type() == reflect.TypeFor[protocol.ObjectID]():
		value.Set(reflect.ValueOf(object))
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0), object)
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index), object)
		}
	}
}

// visitExtremes sets one field of value at a time to each of its extreme values, calls visit, and restores the field.
func visitExtremes(value reflect.Value, visit func()) {
	original := reflect.ValueOf(value.Interface())
	switch {
	case value.Kind() == reflect.Interface:
		return
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			visitExtremes(value.Field(index), visit)
		}
	case value.Kind() == reflect.Slice:
		visitExtremes(value.Index(0), visit)
		value.Set(reflect.MakeSlice(value.Type(), excessiveLength, excessiveLength))
		visit()
		value.SetZero()
		visit()
	case value.CanInt():
		for _, extreme := range []int64{math.MinInt64, -1, math.MaxInt64} {
			value.SetInt(extreme)
			visit()
		}
	case value.CanUint():
		value.SetUint(math.MaxUint64)
		visit()
	case value.Kind() == reflect.String:
		value.SetString(strings.Repeat("\xff", excessiveLength))
		visit()
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
		visit()
	default:
		value.SetZero()
		visit()
	}
	value.Set(original)
}

func TestPeersAnswerEmptyAndOutOfRangeFields(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	documents := harness.StoreGeneratedDocuments(c.Cluster, 20)
	callers := []*rawCaller{c.loadPeerCaller(c.witnesses[1]), c.loadProfileCaller(c.GetAdminProfilePath())}
	requestCount := 0
	for _, message := range listEncodableMessages() {
		rule := accessRules[protocol.GetMessageName(message)]
		c.PutDocuments(testcluster.Documents{"bucket/target": []byte("a request may delete this")})
		targets := c.witnesses
		if rule.path != groupPath {
			targets = append(slices.Clone(targets), c.GetHolder("bucket/target"))
		}
		sendMessage := func() {
			for _, caller := range callers {
				for _, target := range targets {
					// With the peer's own key, an Instance proves that the peer runs twice, and rightly stops it.
					if _, isInstance := message.(*protocol.Instance); isInstance && target.ID == caller.ID {
						continue
					}
					caller.getReply(target, rule.path, message)
					requestCount++
				}
			}
		}
		sendMessage()
		// Every port number is in range, and the peer would dial it.
		if _, requestsDial := message.(*protocol.DialBack); !requestsDial {
			fields := reflect.ValueOf(message).Elem()
			fillValue(fields, c.StatDocument("bucket/target").ObjectID)
			sendMessage()
			visitExtremes(fields, sendMessage)
		}
	}
	t.Logf("sent %d requests", requestCount)
	for _, peer := range c.GetPeers() {
		callers[1].expectCode(peer, controlPath, &protocol.Ping{}, protocol.CodeOK)
	}
	c.ExpectDocuments(documents)
}
