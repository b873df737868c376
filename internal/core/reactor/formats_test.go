package reactor

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"custody/internal/protocol"
)

// directLink delivers each envelope to another reactor, and records the bodies of the group requests and responses on it.
type directLink struct {
	Network
	caller, callee *Reactor
	bodies         []string
}

func (l *directLink) GetMonotonicTime() Instant       { return 0 }
func (l *directLink) GetWallTime() protocol.Timestamp { return 0 }

func (l *directLink) Send(_ protocol.PeerID, request protocol.Envelope) {
	l.bodies = append(l.bodies, protocol.GetOperationName(request.Body.Message))
	l.callee.Deliver(protocol.Caller{ID: l.caller.Self, Role: protocol.RolePeer}, request, func(reply protocol.Envelope) {
		l.bodies = append(l.bodies, protocol.GetOperationName(reply.Body.Message))
		l.caller.Defer(func() { l.caller.Deliver(protocol.Caller{ID: l.callee.Self, Role: protocol.RolePeer}, reply, nil) })
	})
}

func TestRequestTakesTheFormThatItsReceiverKnows(t *testing.T) {
	transfer, checked := &protocol.CheckTransfer{Transfer: 7, StoreSender: 3, StoreLabels: []protocol.Label{{Size: 5}}}, &protocol.CheckedTransfer{History: 9}
	unlabelled := &protocol.CheckUnlabelledBytes{RequestsNotification: true, ChecksSpares: true}
	status := &protocol.UnlabelledBytesStatus{MayHoldUnservedCopy: true, IsNotificationDue: true, RecordCount: 4, OmitsCaller: true, ListsNoCopy: true}
	for name, testCase := range map[string]struct {
		format         protocol.FormatVersion
		request, reply protocol.Message // The reply is nil if the call must fail locally.
		expectedBodies []string
	}{
		"transfer":              {protocol.NewestFormat, transfer, checked, []string{"CheckTransfer", "CheckedTransfer"}},
		"transfer, base":        {protocol.FormatBase, transfer, checked, []string{"GetPlacementHints", "PlacementHints"}},
		"store without ID":      {protocol.FormatBase, &protocol.CheckTransfer{StoreLabels: transfer.StoreLabels}, checked, []string{"GetPlacementHints", "PlacementHints"}},
		"refusal, base":         {protocol.FormatBase, transfer, &protocol.Error{Code: protocol.CodeDenied}, []string{"GetPlacementHints", "Error"}},
		"unlabelled, base":      {protocol.FormatBase, unlabelled, status, []string{"CheckCopies", "CopyStatuses"}},
		"without options, base": {protocol.FormatBase, &protocol.CheckUnlabelledBytes{}, status, []string{"CheckCopies", "CopyStatuses"}},
		"hints, base":           {protocol.FormatBase, &protocol.GetPlacementHints{}, &protocol.PlacementHints{FairLoad: 2}, []string{"GetPlacementHints", "PlacementHints"}},
		"no base form":          {protocol.FormatBase, &protocol.DeclareFork{}, nil, nil},
	} {
		link := &directLink{}
		link.caller = New(Config{Self: 1, Clock: link, Network: link, Random: rand.New(rand.NewPCG(1, 1))})
		link.callee = New(Config{Self: 2, Clock: link, Random: rand.New(rand.NewPCG(2, 2))})
		link.caller.SetPeerFormats(func(protocol.PeerID) protocol.FormatVersion { return testCase.format })
		Handle(link.callee, func(request Request, received *protocol.GroupRequest) {
			if !reflect.DeepEqual(received.Body.Message, testCase.request) {
				t.Errorf("%s: the handler gets %+v, expected %+v", name, received.Body.Message, testCase.request)
			}
			request.Reply(&protocol.GroupResponse{Body: protocol.Operation{Message: testCase.reply}})
		})
		var reply protocol.Message
		var callErr error
		Call(link.caller, 2, &protocol.GroupRequest{Body: protocol.Operation{Message: testCase.request}}, time.Second, func(response *protocol.GroupResponse, err error) {
			if callErr = err; err == nil {
				reply = response.Body.Message
			}
		})
		link.caller.Flush()
		isRefused := protocol.GetCode(callErr) == protocol.CodeIneligible
		if !reflect.DeepEqual(reply, testCase.reply) || !reflect.DeepEqual(link.bodies, testCase.expectedBodies) || isRefused != (testCase.reply == nil) {
			t.Errorf("%s: the reply is %+v and the error %v after %v, expected %+v after %v", name, reply, callErr, link.bodies, testCase.reply, testCase.expectedBodies)
		}
	}
}
