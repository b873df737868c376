package protocol

import (
	"bytes"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/tinylib/msgp/msgp"
)

const listLength = 20_000

// visitLists calls visit with each list inside value, and with the encoding of the arrays that lead to it, whose other elements are omitted or zero.
func visitLists(value reflect.Value, prefix []byte, visit func(list reflect.Value, prefix []byte)) {
	switch {
	case value.Kind() == reflect.Struct:
		var previousFields []byte
		for index := range value.NumField() {
			visitLists(value.Field(index), slices.Concat(msgp.AppendArrayHeader(slices.Clone(prefix), uint32(index+1)), previousFields), visit)
			previousFields = appendZeroValue(previousFields, value.Field(index).Type())
		}
	case value.Kind() == reflect.Slice && value.Type().Elem().Kind() != reflect.Uint8:
		visit(value, prefix)
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		visitLists(value.Index(0), msgp.AppendArrayHeader(slices.Clone(prefix), 1), visit)
		value.SetZero()
	}
}

// appendZeroValue appends the shortest encoding that the decoder of valueType accepts.
func appendZeroValue(output []byte, valueType reflect.Type) []byte {
	value := reflect.New(valueType)
	if marshaler, isMarshaler := value.Interface().(msgp.Marshaler); isMarshaler && valueType.Kind() != reflect.Struct {
		output, _ = marshaler.MarshalMsg(output) // Only a struct can fail.
		return output
	}
	switch kind := valueType.Kind(); {
	case kind == reflect.Array && valueType.Elem().Kind() != reflect.Uint8:
		return append(msgp.AppendArrayHeader(output, uint32(valueType.Len())), bytes.Repeat(appendZeroValue(nil, valueType.Elem()), valueType.Len())...)
	case valueType == reflect.TypeFor[[]byte]():
		return msgp.AppendBytes(output, nil)
	case kind == reflect.Struct || kind == reflect.Slice:
		return msgp.AppendArrayHeader(output, 0)
	case kind == reflect.String:
		return msgp.AppendString(output, "")
	case kind == reflect.Bool:
		return msgp.AppendBool(output, false)
	default:
		return msgp.AppendInt(output, 0)
	}
}

// visitLargeFrames calls visit for each list of each message, with a Payload in which that list has listLength minimal elements.
func visitLargeFrames(visit func(message Message, list reflect.Value, encoded []byte)) {
	for _, message := range CreateEmptyMessages() {
		prefix := msgp.AppendUint8(msgp.AppendArrayHeader(nil, 2), uint8(registrationsByType[reflect.TypeOf(message)].kind))
		visitLists(reflect.ValueOf(message).Elem(), prefix, func(list reflect.Value, prefix []byte) {
			elements := bytes.Repeat(appendZeroValue(nil, list.Type().Elem()), listLength)
			visit(message, list, slices.Concat(prefix, msgp.AppendArrayHeader(nil, listLength), elements))
		})
	}
}

func measureAllocation(run func()) (byteCount int) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestFrameCostsASmallMultipleOfItsSize(t *testing.T) {
	refusedCount := 0
	visitLargeFrames(func(message Message, list reflect.Value, encoded []byte) {
		var err error
		if size := measureAllocation(func() { err = DecodeFrame(encoded, &Payload{}) }); size > 17*len(encoded) {
			t.Errorf("%T with a %s: a frame of %d bytes allocates %d", message, list.Type(), len(encoded), size)
		}
		if err != nil && Decode(encoded, &Payload{}) == nil {
			refusedCount++
		}
	})
	if refusedCount == 0 {
		t.Error("no well-formed frame exceeded the limit")
	}
}

func TestDeniedRequestIsNotDecoded(t *testing.T) {
	senders := []Caller{{Role: RoleReader}, {Role: RoleAdministrator, Standing: CredentialRevoked},
		{Role: RoleWriter, Standing: CredentialExpired}, {Role: RolePeer, Standing: CredentialRevoked}}
	visitLargeFrames(func(message Message, list reflect.Value, encoded []byte) {
		for _, sender := range senders {
			if Authorize(sender, message) == nil {
				continue
			}
			var payload Payload
			var err error
			size := measureAllocation(func() { err = DecodeRequestFrame(encoded, sender, &payload) })
			if err != nil || size > listLength || reflect.TypeOf(payload.Message) != reflect.TypeOf(message) {
				t.Errorf("%T with a %s from %+v: the result is a %T and error %v, and allocates %d bytes", message, list.Type(), sender, payload.Message, err, size)
			}
		}
	})
}

func TestOnlyADeniedOperationLosesItsFields(t *testing.T) {
	encodeRequest := func(body Message) []byte {
		return Encode(&Envelope{Call: 7, Body: Payload{Message: &GroupRequest{Group: 3, Body: Operation{Message: body}, Timeout: 5}}})
	}
	operation := &PrepareStore{Items: make([]StoreItem, 2)}
	for role, expected := range map[Role]Message{RoleReader: &PrepareStore{}, RoleWriter: operation, RolePeer: operation} {
		var envelope Envelope
		if err := DecodeRequestFrame(encodeRequest(operation), Caller{Role: role}, &envelope); err != nil || !bytes.Equal(Encode(&envelope), encodeRequest(expected)) {
			t.Errorf("role %s: the message is %+v with error %v, expected the body %+v", role, envelope.Body.Message, err, expected)
		}
	}
}

func TestEveryEncodedListIsWithinTheLimit(t *testing.T) {
	visitLargeFrames(func(message Message, list reflect.Value, _ []byte) {
		list.Set(reflect.MakeSlice(list.Type(), listLength, listLength))
		if response, isResponse := message.(*GroupResponse); isResponse {
			response.Body.Message = &Done{}
		}
		if err := DecodeFrame(Encode(Payload{Message: message}), &Payload{}); err != nil {
			t.Errorf("%T with a %s of zero values: %v", message, list.Type(), err)
		}
	})
}

func TestFrameWithDeeplyNestedUnknownFieldIsRefused(t *testing.T) {
	for depth, expected := range map[int]Code{8: CodeOK, 50_000: CodeInvalid} {
		encoded := slices.Concat([]byte{0x92, 15, 0x92, 0}, bytes.Repeat([]byte{0x91}, depth), []byte{0})
		if err := DecodeFrame(encoded, &Payload{}); GetCode(err) != expected {
			t.Errorf("depth %d: error is %v, expected code %s", depth, err, expected)
		}
	}
}

func FuzzDecodeRequestFrame(f *testing.F) {
	f.Add(Encode(Payload{Message: &GroupRequest{Body: Operation{Message: &PrepareStore{Items: make([]StoreItem, 2)}}}}), uint8(RoleReader), uint8(CredentialValid))
	f.Add(Encode(Payload{Message: &SalvageReport{Unrecorded: make([]Label, 2)}}), uint8(RolePeer), uint8(CredentialExpired))
	f.Fuzz(func(t *testing.T, encoded []byte, role, standing uint8) {
		sender := Caller{Role: Role(role), Standing: CredentialStatus(standing)}
		var checked, complete Payload
		if DecodeRequestFrame(encoded, sender, &checked) != nil || Authorize(sender, checked.Message) != nil {
			return
		}
		if request, isGroupRequest := checked.Message.(*GroupRequest); isGroupRequest && Authorize(sender, request.Body.Message) != nil {
			return
		}
		if err := Decode(encoded, &complete); err != nil || !bytes.Equal(Encode(checked), Encode(complete)) {
			t.Fatalf("the authorized request is %+v, expected %+v with error %v", checked.Message, complete.Message, err)
		}
	})
}
