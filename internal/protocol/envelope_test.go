package protocol

import (
	"bytes"
	"maps"
	"slices"
	"testing"
)

func FuzzDecodeEnvelope(f *testing.F) {
	for _, tag := range slices.Sorted(maps.Keys(registrationsByKind)) {
		message := registrationsByKind[tag].create()
		switch container := message.(type) {
		case *GroupRequest:
			container.Body.Message = &PrepareHandoff{Copies: make([]CopyRef, 2)}
		case *GroupResponse:
			container.Body.Message = &RecordPage{Records: make([]Record, 1)}
		}
		f.Add(Encode(&Envelope{Call: 1, Body: Payload{Message: message}}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Envelope
		if Decode(encoded, &first) != nil {
			return
		}
		canonical, err := first.MarshalMsg(nil)
		if err != nil {
			return // A truncated struct has no body.
		}
		if err := Decode(canonical, &second); err != nil || !bytes.Equal(canonical, Encode(&second)) {
			t.Fatalf("envelope %x does not survive a round trip: %v", canonical, err)
		}
	})
}

func TestDecodeRejectsMalformedInput(t *testing.T) {
	nested := &GroupRequest{Body: Operation{Message: &GroupRequest{Body: Operation{Message: &Ping{}}}}}
	for name, encoded := range map[string][]byte{
		"nested request":       Encode(Payload{Message: nested}),
		"unknown kind":         {0x92, 0x00, 0x90},
		"trailing bytes":       append(Encode(Payload{Message: &Ping{}}), 0),
		"array without values": {0x92, 37, 0x91, 0xdd, 0xff, 0xff, 0xff, 0xff},
	} {
		if err := Decode(encoded, &Payload{}); GetCode(err) != CodeInvalid {
			t.Errorf("%s: error is %v, expected code invalid", name, err)
		}
	}
}

func TestAuthorizeSeparatesRoles(t *testing.T) {
	for _, testCase := range []struct {
		message Message
		allowed Role
	}{
		{&PrepareHandoff{}, RolePeer}, {&Commit{}, RolePeer}, {&RaftBatch{}, RolePeer},
		{&PrepareStore{}, writerRoles | RoleDepositor}, {&Delete{}, writerRoles},
		{&ReadRequest{}, readerRoles}, {&ListRecords{}, readerRoles},
		{&RecoverGroup{}, RoleAdministrator}, {&Adopt{}, RoleAdministrator},
		{&ConfirmWipes{}, noRoles}, {&Outcome{}, noRoles}, {nil, noRoles},
	} {
		for role := range roleNames {
			if isAllowed := Authorize(Caller{Role: role}, testCase.message) == nil; isAllowed != (role&testCase.allowed != 0) {
				t.Errorf("role %s, message %T: allowed is %t", role, testCase.message, isAllowed)
			}
		}
	}
}
